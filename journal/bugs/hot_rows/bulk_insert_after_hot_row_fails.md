# A bulk INSERT fails with 53200 if its transaction has first updated a busy row, because its rows are then never spilled

Found at 3f5e11b6 by the model-run tests of the area `commit` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/hot_rows/bulk_insert_after_hot_row_fails.py`.
