# EXCEPT and INTERSECT give 42804 for record columns that differ before their first dissimilar field

Found by the model-run tests of the area `collations`.

- Severity: needless failure
- Trigger: plain use. An operand has DISTINCT or LIMIT, or reads the record from a subquery.
- Promise: Q1
- Expected: the rows that PostgreSQL 15, 45c4b11 and 5a984fe return. The same query succeeds in a view.
- Got: 42804, before any row is read.
- Cause: since a4fc854e, CombineOperands() (src/sql/binder/bind_common_table.cc) follows a column to its row, and fails at bind time. PostgreSQL
  fails only for two records that are equal in all earlier fields.
- Repeats: every run.

Fix: that part of a4fc854e is reverted. Cost: [the missing error](../data_types/union_compares_dissimilar_record_columns.md) is open again.

Test: `tests/regressions/data_types/except_refuses_distinct_records.py`.
