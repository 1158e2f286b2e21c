# clock_timestamp() in a statement after an UPDATE is read before that UPDATE has its row lock, so a ledger's entries are stored out of order

Found at 3f5e11b6 by the model-run tests of the area `commit` (wrong, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: `ReadsClock()` finds `clock_timestamp()` and time-based UUIDs. Such a statement does not start early, and such an expression of a function awaits the earlier writes. Cost: a round trip before it.

Test: `tests/regressions/routines/clock_timestamp_precedes_row_lock.py`.
