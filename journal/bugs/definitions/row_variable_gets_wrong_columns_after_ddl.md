# A function that waits for DROP COLUMN fills its %ROWTYPE variable from the wrong columns, and commits a wrong balance

Found at 3f5e11b6 by the model-run tests of the area `isolation` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/definitions/row_variable_gets_wrong_columns_after_ddl.py`.
