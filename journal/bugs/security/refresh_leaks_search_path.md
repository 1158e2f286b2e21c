# Settings that a materialized view's function changes outlast REFRESH, so the view's owner can run code as the superuser who refreshes it

Found at 3f5e11b6 by the model-run tests of the area `privileges` (security, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the row work of `REFRESH` and `CREATE MATERIALIZED VIEW` runs through `RoutineHost::RunAsOwner()`, which restores all settings, and refuses `LISTEN` and `UNLISTEN` with 42501.

Test: `tests/regressions/security/refresh_leaks_search_path.py`.
