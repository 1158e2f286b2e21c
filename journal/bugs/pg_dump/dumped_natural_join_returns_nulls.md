# Loaded into PostgreSQL, a dumped view that groups by a primary key and has NATURAL returns one row of NULLs

Suspected by a model that read the code, and reproduced by a model-run test.

- Severity: wrong (psql prints an error)
- Trigger: ADD COLUMN or RENAME COLUMN after CREATE VIEW
- Promise: C3
- Expected: the view returns the same rows in PostgreSQL 15.
- Got: PostgreSQL gives 42803, and keeps the placeholder that pg_dump has created.
- Cause: FormatViewQuery() (src/sql/binder/view_format.cc) hides the later columns by a subquery, which has no primary key.
- Repeats: every run.

Fix: with `NATURAL`, each later column gets an alias that is unique in the whole view, so the join cannot match it and the table keeps its primary key.
[Other forms](../pg_dump/dumped_join_alias_returns_nulls.md) remain open.

Test: `tests/regressions/pg_dump/dumped_natural_join_returns_nulls.py`.
