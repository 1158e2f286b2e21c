# In one ALTER TABLE, the second TYPE ... USING reads the new values of the first, and silently stores fees that are 100 times too small

Found by the model-run tests of the area `drivers`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: Q1, D13. docs/sql.md says that actions run in the order written, but not what USING
    reads.
- Expected: Each USING reads the old row, as in PostgreSQL: a fee of 3% on 10000 cents is 3.00. A
    refusal with 0A000 also passes.
- Got: 0.03.
- Cause: src/sql/ddl/table_alteration.cc:57 and 240 rewrite the table once per action.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `SetColumnTypes()` binds all conversions of a statement against the old definition, and rewrites the table once. A check over
two of the columns therefore sees only the final row. Changing one column's type twice in a statement fails with 0A000.
`tests/sql/cases/type_changes.sql` has further cases.

Test: `tests/regressions/ddl/second_using_reads_converted_column.py`.
