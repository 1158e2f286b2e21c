# The whole row of a function in FROM is a bare value if its row type has one field, so jsonb_agg(t) gives [1] instead of [{"id": 1}]

Found at 3f5e11b6 by the model-run tests of the area `routines` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: a function in `FROM` is scalar only if its result was not expanded into fields. Stored views record the column that they meant, and keep it.

Test: `tests/regressions/routines/single_field_row_becomes_scalar.py`.
