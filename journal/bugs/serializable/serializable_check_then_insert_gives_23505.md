# At SERIALIZABLE, a transaction that has checked that a key is free gets 23505 for it instead of 40001, so its client does not retry

Found at 3f5e11b6 by the model-run tests of the area `isolation` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: the data node names a duplicate that the snapshot does not see in the response's `conflict_key`, and the coordinator turns 23505 into 40001 if the transaction has an unlocked read. Any read counts, since a check can use another index, or another unique key of the same row. So a transaction that has read only unrelated rows gets 40001 where PostgreSQL gives 23505, and its retry gets 23505. A duplicate that the snapshot sees still gives 23505. No message has a new field: with a node of 3f5e11b6 on either side, the result is 23505 as before.

Test: `tests/regressions/serializable/serializable_check_then_insert_gives_23505.py`.
