# A transaction's changes of a table are omitted if its DDL then removes that table, or its storage, from the stream

Found in the model-run search for the cause of [the unsent truncation](unsent_truncation_discards_earlier_changes.md) in other places (loss, plain use). 3f5e11b6 has it too.

Symptom: a row that was moved out of a partition before its `DROP` or `DETACH` existed twice on the subscriber. The changes and the truncation before `DROP TABLE`, `ALTER PUBLICATION ... DROP TABLE`
or a narrower `publish` were missing too, as were the writes between two unsent truncations.

Cause: the decoder knew only the catalog at the commit.

Fix: from cluster version 5 on, a commit carries the catalog before each such statement, and the decoder sends the earlier writes under it. A flag in each later write keeps it out of the ended route.

Rejected: decoding with the catalog before the transaction, which lacks the intermediate storage and types; and sending all writes to the table, which would also send a purge that follows `DETACH PARTITION`.

A row that is written both before and after its table leaves needed [a further fix](row_written_after_leaving_sends_net_change.md).

Cost: such a commit also has the definitions that had changed before those statements. They count toward the 128 MiB of all definitions until the commit.

Test: `tests/regressions/change_feed/table_that_leaves_stream_loses_changes.py`.
