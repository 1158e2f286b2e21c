# A transaction's changes of a table are omitted if it then truncates that table and the truncation is not sent, so a subscriber keeps deleted rows or lacks inserted ones

Found at 78f3819f by a model-run tester of the area `clients` (loss, plain use), in a comparison with PostgreSQL 15. 3f5e11b6 has it too.

Symptom: a row that is moved out of a partition which is then truncated exists twice on the subscriber, and the insertions into a staging table that is then truncated never arrive.

Cause: ChangeDecoder::ApplyCatalogChange() (src/coordinator/session/replication/change_decoder.cc:130) omits the truncation, but LoadCatalog() has removed the old storage from `tables_` all the same, so DecodePart() skips its writes.

Fix: that of [table_that_leaves_stream_loses_changes.md](table_that_leaves_stream_loses_changes.md). A commit below cluster version 5 has no intermediate catalog. The decoder then sends the writes to
the table's committed storage, if the commit has kept the column count, the types and the replica identity. It omits the others as before, because their format is unknown.

Test: `tests/regressions/change_feed/unsent_truncation_discards_earlier_changes.py`.
