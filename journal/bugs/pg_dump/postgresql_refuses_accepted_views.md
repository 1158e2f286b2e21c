# PostgreSQL cannot load or run a dumped view that has a `record` column, or that combines two collations

Suspected by a model-labelled review, and confirmed by a model-run test.

- Severity: needless failure (psql or the query prints an error)
- Trigger: a view that fails in PostgreSQL as it was written
- Promise: C3
- Expected: CREATE VIEW fails, or the view returns as many rows in PostgreSQL 15.
- Got: the view is missing there, or gives 42P22. No table loses a row.
- Cause: a table's whole row has the type `record` too, so Apply(CreateView) (src/sql/ddl/views.cc) accepts every such column.
  AddOutputCollation() (src/sql/binder/derive_column_type.cc) resolves a conflict of collations only in an output expression.

Fix: none yet. PostgreSQL accepts `t`, `array_agg(t)` and `coalesce(t, t)`, so refusing only the other records needs the row's table to be derived through expressions, as domains are.

Test: `tests/regressions/pg_dump/postgresql_refuses_accepted_views.py`.
