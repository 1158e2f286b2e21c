# ALTER COLUMN ... TYPE bigint leaves a valid check that a stored row violates

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: D12, Q1
- Expected: 23514, as in PostgreSQL, because the check's operator gives another result for the new type.
- Got: the statement succeeds, and an UPDATE that changes no value fails with 23514.
- Cause: src/sql/ddl/table_alteration.cc:229 binds the checks again, and lines 241-244 validate none of them unless the table is rewritten.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `StoreWidenedTable()` validates each check that reads a column whose type has changed. Such a change now scans
the table under its lock, as in PostgreSQL. `tests/sql/cases/type_changes.sql` has further cases.

Test: `tests/regressions/ddl/widened_column_violates_valid_check.py`.
