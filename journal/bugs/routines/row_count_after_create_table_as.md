# GET DIAGNOSTICS gives ROW_COUNT 0 after a CREATE TABLE AS that has copied rows, so an archiving job takes a filled table for an empty one

Found at 3f5e11b6 by the model-run tests of the area `routines` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the portal of DDL has its query's row count, and a statement that returns no rows and changes none counts 0.

Test: `tests/regressions/routines/row_count_after_create_table_as.py`.
