# A function does not override the built-in one with its signature, although the search path names its schema before pg_catalog

Found by a model-run comparison with PostgreSQL 15. The test's docstring has the promise, the symptom and the cause.

Fix: `pg_catalog` comes first only if the search path does not name it. No cost.

Test: `tests/regressions/routines/function_before_pg_catalog_is_ignored.py`.
