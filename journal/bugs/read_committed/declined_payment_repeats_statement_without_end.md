# At READ COMMITTED, a write never ends beside traffic on a row, if its function handles a check violation of that row

Found at 3f5e11b6 by the model-run tests of the area `isolation` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: each query of a volatile function takes its own snapshot, while the run of the calling statement is suspended (`TransactionBlock::RunSuspension`). A wait for a lock that a handler has released does not repeat that statement. Cost: such a query waits for the manager, unless it locks all that it reads.

Test: `tests/regressions/read_committed/declined_payment_repeats_statement_without_end.py`.
