# Loaded into PostgreSQL, a dumped view that groups by a primary key and has the alias of a join returns one row of NULLs

Suspected by a model that read the code, and reproduced by a model-run test.

- Severity: wrong (psql prints an error)
- Trigger: ADD COLUMN or RENAME COLUMN after CREATE VIEW
- Promise: C3
- Expected: the view returns the same rows in PostgreSQL 15.
- Got: PostgreSQL gives 42803, and keeps the placeholder that pg_dump has created.
- Cause: FormatViewQuery() (src/sql/binder/view_format.cc) hides the later columns by a subquery, which has no primary key.
- Repeats: every run.

Fix: a view is [stored resolved](../../stored-views.md), and printed without the aliases of joins and without subqueries for tables.

Test: `tests/regressions/pg_dump/dumped_join_alias_returns_nulls.py`.
