# At READ COMMITTED, a write gives 40001 if its trigger or function waits for an advisory lock or a LOCK TABLE, and then reads a table

Found at 3f5e11b6 by the model-run tests of the area `isolation` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/read_committed/advisory_lock_in_trigger_fails_read_committed.py`.
