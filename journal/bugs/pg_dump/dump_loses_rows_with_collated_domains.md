# PostgreSQL refuses dumped rows and views that combine domains of two collations, or use a domain over name with the default collation

Found by the model-run tests of the area `grouping`.

- Severity: loss (psql prints an error)
- Trigger: a CHECK or a view combines domains with COLLATE "C" and "POSIX", which fails in PostgreSQL. Or a view that groups by a primary key
  casts to a domain over name COLLATE "default".
- Promise: C3
- Expected: the same rows in PostgreSQL 15, as from a dump of 5a984fe.
- Got: the table with the CHECK is empty, and the views are placeholders of NULLs.
- Cause: since 979d8876, a dump has the collations of domains, but MergeCollations() (src/sql/binder/collation.cc) accepts conflicts. Also,
  Bind(Cast) (src/sql/binder/bind_expression.cc) ignores a declared default collation, so the cast gets another collation than in PostgreSQL.
- Repeats: every run. Not on 5a984fe. On 45c4b11, only the cast fails, for another cause.
  The control declares no collations and no domain over name.

Fix: a new view with a conflict gives 42P22. A stored expression or an output of a released view is printed with `COLLATE "C"`. See [portable definitions](../../portable-definitions.md).
The first fix missed a check over casts to such domains. It also made `CheckViewIsRestorable()` refuse a released view with a conflict, so that a restore omitted it.

Test: `tests/regressions/pg_dump/dump_loses_rows_with_collated_domains.py`.
