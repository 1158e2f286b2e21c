# At READ COMMITTED, a report's cursor gives 40001 after a REFRESH, GRANT or CREATE INDEX on a table that its stable function reads

Found at 3f5e11b6 by the model-run tests of the area `isolation` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/definitions/stable_function_in_cursor_fails_after_ddl.py`.
