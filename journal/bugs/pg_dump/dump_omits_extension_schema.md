# Loaded into PostgreSQL, a pg_dump lacks each table with a citext column, or with a function of pgcrypto or uuid-ossp, and all its rows

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/pg_dump/dump_omits_extension_schema.py`.
