# Loaded into PostgreSQL, a view that groups by a primary key returns NULLs if a scalar subquery selects a column of a domain

Found by the model-run tests of the area `grouping`.

- Severity: wrong (psql prints an error)
- Trigger: plain use. A scalar subquery, GREATEST or COLLATE over a domain is an output of such a view.
- Promise: C3
- Expected: the views return the same rows in PostgreSQL 15.
- Got: "cannot change data type of view column", and PostgreSQL keeps the placeholder that pg_dump has created.
- Cause: the catalog gives these view columns the domain's base type, while PostgreSQL derives the domain.
- Repeats: every run, also on 5a984fe and 45c4b11. The control uses the base type.

Fix: `DeriveDomain()` applies PostgreSQL's rules to each expression.

Test: `tests/regressions/pg_dump/dumped_view_declares_base_type.py`.
