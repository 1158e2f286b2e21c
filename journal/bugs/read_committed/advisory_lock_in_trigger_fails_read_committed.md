# At READ COMMITTED, a write gives 40001 if its trigger or function waits for an advisory lock or a LOCK TABLE, and then reads a table

Found at 3f5e11b6 by the model-run tests of the area `isolation` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: each query of a volatile function takes its own snapshot, while the run of the calling statement is suspended (`TransactionBlock::RunSuspension`). A query that still shares the run, and misses the holder of a global lock, repeats it. Cost: such a query waits for the manager, unless it locks all that it reads.

Test: `tests/regressions/read_committed/advisory_lock_in_trigger_fails_read_committed.py`.
