# A READ COMMITTED transfer gets 40P01 although all clients lock their accounts in ascending order, if a transfer at the default level is retried beside it

Found at 3f5e11b6 by the model-run tests of the area `clients` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/hot_rows/retry_deadlocks_ordered_read_committed.py`.
