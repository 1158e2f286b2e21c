# Loaded into PostgreSQL, a dumped view that groups by a primary key and returns a collated expression returns one row of NULLs

Found by the model-run tests of the area `views`. Line numbers are those of the tested commit.

- Severity: wrong (psql prints an error; docs/clients.md states this limit)
- Trigger: plain use
- Promise: C3
- Expected: the view returns the same rows in PostgreSQL 15.
- Got: pg_dump creates a placeholder view of NULLs, and its CREATE OR REPLACE VIEW gives "cannot change collation of view column".
- Cause: FindCollation() (src/sql/binder/binder.cc) knows the collation only of a plain column, so the placeholder has no COLLATE.
- Repeats: every run.

Fix: the binder derives the collation of each expression by PostgreSQL's rules (src/sql/binder/collation.h), through aggregates, subqueries,
joins, records and set operations, and a view stores those of its columns. This includes the implicit "C" of `name` values, as in `current_user::text`.
Views of earlier releases store none, so `pg_attribute` derives them if the view may have a `GROUP BY`.

Cost: two bytes for each bound expression on a stack, and a scan of `pg_attribute` binds those earlier views. Neither was measured.

Tests: `tests/regressions/pg_dump/dumped_collated_expression_returns_nulls.py`. `tests/sql/cases/view_collations.sql` compares the derived collations with PostgreSQL's.
