# A report in its first 5 s fails with 40001 if a filter resets its coordinator's connections for 4 s, but survives if the filter drops them

Found at 3f5e11b6 by the model-run tests of the area `commit` (promise, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/transactions/rejecting_partition_ends_new_report.py`.
