# At READ COMMITTED, an unprepared SELECT * ... FOR UPDATE OF gives 0A000 if a joined table gets a column while it waits for its row

Found at 3f5e11b6 by the model-run tests of the area `isolation` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/definitions/repeated_query_fails_after_add_column.py`.
