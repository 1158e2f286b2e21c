# COPY FROM fails with 42703 if its WHERE condition reads a column that its column list omits

Found by the model-run tests of the area `residual`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: C12, Q1
- Expected: the condition sees the column's default, as in PostgreSQL 15.
- Got: 42703.
- Cause: src/sql/binder/bind_insert.cc:364 binds the condition over the input columns, before CompleteRow() adds the defaults.
- Repeats: 4 of 4 runs; control 0 of 1.

Fix: BindCopyFrom() computes the defaults below the condition. As in PostgreSQL, a rejected row now draws its sequence values, and
a generated column gives 42P10. `tests/sql/cases/copy_conditions.sql` has further cases.

Test: `tests/regressions/copy_command/copy_where_refuses_omitted_column.py`.
