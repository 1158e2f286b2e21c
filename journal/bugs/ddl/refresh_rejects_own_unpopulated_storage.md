# An unpopulated materialized view that reads its previous rows can never be refreshed

Found by a model-run tester of the fixes for privileges and definitions, in a comparison with PostgreSQL 15 and 3f5e11b6 (promise, rare use; a regression that was never released). The test's docstring has the promise, the symptom and the cause.

Fix: the view is marked as populated before its query is bound. Its previous storage is empty.

Test: `tests/regressions/ddl/refresh_rejects_own_unpopulated_storage.py`.
