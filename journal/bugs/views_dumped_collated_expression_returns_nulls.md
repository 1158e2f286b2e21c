# Loaded into PostgreSQL, a dumped view that groups by a primary key and returns a collated expression returns one row of NULLs

Found by the model-run tests of the area `views`. Line numbers are those of the tested commit.

- Severity: wrong (psql prints an error; docs/clients.md states this limit)
- Trigger: plain use
- Promise: C3
- Expected: the view returns the same rows in PostgreSQL 15.
- Got: pg_dump creates a placeholder view of NULLs, and its CREATE OR REPLACE VIEW gives "cannot change collation of view column".
- Cause: FindCollation() (src/sql/binder/binder.cc) knows the collation only of a plain column, so the placeholder has no COLLATE.
- Repeats: every run.

Fix: none yet, and none was implemented. Bound expressions have no collation, and the binder discards COLLATE. A fix must derive it as
PostgreSQL does, through aggregates, subqueries and set operations. Taking the collation of any column that the expression reads would
break views that load today, such as one with `length(currency)::text`. Create the view again in PostgreSQL.

Test: `tests/regressions/views_dumped_collated_expression_returns_nulls.py`.
