# An unused `WITH` query needs privileges

Found by a model-run tester, which compared results with PostgreSQL 15. The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/with_queries/unused_query_needs_privileges.py`.
