# ALTER COLUMN ... TYPE ... USING on a generated column stores values that differ from its generation expression

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: D12, Q1
- Expected: the statement is refused, as in PostgreSQL 15.20, or the column still equals its expression.
- Got: `doubled` is 0 where `amount * 2` is 20.
- Cause: src/sql/ddl/table_alteration.cc:220-223 applies USING without checking column.is_generated.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `SetColumnType()` refuses `USING` on a generated column with 42611, as PostgreSQL does.
`tests/sql/cases/type_changes.sql` compares the SQLSTATE.

Test: `tests/regressions/ddl/generated_column_keeps_using_value.py`.
