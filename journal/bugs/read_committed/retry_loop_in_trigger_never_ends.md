# At READ COMMITTED, a trigger with the usual "UPDATE, else INSERT, retry on unique_violation" loop never ends if two sessions create one row

Found at 3f5e11b6 by the model-run tests of the area `routines` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: each query of a volatile function takes its own snapshot, while the run of the calling statement is suspended (`TransactionBlock::RunSuspension`). Cost: such a query waits for the manager, unless it locks all that it reads.

Test: `tests/regressions/read_committed/retry_loop_in_trigger_never_ends.py`.
