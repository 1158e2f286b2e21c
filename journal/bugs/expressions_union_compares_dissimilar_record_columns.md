# A set operation compares the record columns of subqueries despite different field types, and can drop a row

Suspected by a model that read the code, and reproduced by the model that fixed it.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: 42804, as in PostgreSQL 15.
- Got: (0) equals (2000-01-01).
- Cause: UnionFieldCheck and CombineOperands() (src/sql/binder/bind_common_table.cc) examined only row constructors and whole rows.
- Repeats: every run.

Fix: both use `FindRowStructure()`, which follows a column to its row. `INTERSECT` and `EXCEPT` fail before they read a row, so they skip the new check in a view,
which an upgrade would otherwise invalidate. The fields of a record from `VALUES`, another set operation, an aggregate or a scalar subquery are still unknown.
`tests/sql/cases/union_field_types.sql` has further cases.

Test: `tests/regressions/expressions_union_compares_dissimilar_record_columns.py`.
