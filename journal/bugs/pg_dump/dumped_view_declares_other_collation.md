# Loaded into PostgreSQL, a view that groups by a primary key returns NULLs, because the dump declares another collation

Found by the model-run tests of the area `collations`.

- Severity: wrong (psql prints an error)
- Trigger: CREATE OR REPLACE VIEW changes the collation of a column that the view reads, which PostgreSQL refuses. Or the view casts text to a
  domain over name, or to name beside a literal in CASE or COALESCE.
- Promise: C3
- Expected: the views return the same rows in PostgreSQL 15, as they do from a dump of 5a984fe. On 45c4b11, only the domain fails, for another
  cause.
- Got: "cannot change collation of view column", and PostgreSQL keeps the placeholder that pg_dump has created.
- Cause: since 595fc44d, a view stores the collations of its expressions. Apply(CreateView) (src/sql/ddl/objects.cc) neither refuses a changed
  collation nor updates the dependent views. BindExpression() (src/sql/binder/bind_expression.cc) does not give a cast to a domain over name, or
  a literal that CASE or COALESCE converts to name, the collation "C".
- Repeats: every run.

Fix: a replacement that changes a collation derives the collations of the views above it again. Refusing it, as PostgreSQL does, would break migrations that work in 45c4b11.
The literals of CASE and COALESCE, and a cast to a domain over name, now have the collation of their type.

Test: `tests/regressions/pg_dump/dumped_view_declares_other_collation.py`.
