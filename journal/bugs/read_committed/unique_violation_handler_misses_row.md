# At READ COMMITTED, a trigger's handler for unique_violation does not find the existing row, so an increment is lost or NULL is stored

Found at 3f5e11b6 by the model-run tests of the area `isolation` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: an insertion reports a duplicate that its snapshot does not see as a newer version, and each query of a volatile function takes its own snapshot, while the run of the calling statement is suspended (`TransactionBlock::RunSuspension`). Cost: such a query waits for the manager, unless it locks all that it reads.

Test: `tests/regressions/read_committed/unique_violation_handler_misses_row.py`.
