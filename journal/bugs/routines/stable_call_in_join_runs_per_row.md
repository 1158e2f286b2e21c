# In an ON condition, a stable call without columns, such as current_tenant(), runs for every row or pair of rows, and cannot be a key of an index or a join

Found at 3f5e11b6 by the model-run tests of the area `routines` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Cause: `ExtractSessionValues()` skipped the conditions of joins.

Fix: it rewrites them too. Cost: as in `WHERE`, the call runs even if no row needs it.

Test: `tests/regressions/routines/stable_call_in_join_runs_per_row.py`.
