# VACUUM FULL gives 40001 without any fault if unrelated DDL, such as a REFRESH, commits while it rewrites a table

Found at 3f5e11b6 by the model-run tests of the area `history` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: `RunFullVacuum()` repeats the transaction of one table after a `40001`, up to 10 times.

Cost: the table's writers wait during each attempt.

Test: `tests/regressions/storage/vacuum_full_is_not_retried.py`.
