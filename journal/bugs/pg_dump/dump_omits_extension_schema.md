# Loaded into PostgreSQL, a pg_dump lacks each table with a citext column, or with a function of pgcrypto or uuid-ossp, and all its rows

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: pg_dump takes its output's search path from `current_schemas()`, which in its session now returns the schemas of the extensions. Qualifying types and functions would not suffice: PostgreSQL would silently compare `citext` values as `text`, also in `IN`, `CASE` and `USING`, which cannot name an operator's schema. A built-in function is printed with its schema if a routine has its name. Cost: the target must trust whoever can create objects in those schemas.

Test: `tests/regressions/pg_dump/dump_omits_extension_schema.py`.
