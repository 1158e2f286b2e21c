# clock_timestamp() in a statement after an UPDATE is read before that UPDATE has its row lock, so a ledger's entries are stored out of order

Found at 3f5e11b6 by the model-run tests of the area `commit` (wrong, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/routines/clock_timestamp_precedes_row_lock.py`.
