# At READ COMMITTED, a trigger's handler for unique_violation does not find the existing row, so an increment is lost or NULL is stored

Found at 3f5e11b6 by the model-run tests of the area `isolation` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/read_committed/unique_violation_handler_misses_row.py`.
