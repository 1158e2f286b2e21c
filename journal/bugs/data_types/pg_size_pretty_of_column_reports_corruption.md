# SELECT pg_size_pretty(column) FROM table fails with XX001, the SQLSTATE of corrupted data

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q9, C14, O14
- Expected: '98 kB', which the same call returns for a constant; or 0A000.
- Got: XX001, malformed record of 69 bytes.
- Cause: src/sql/system_catalog/description_functions.cc:363-375 registers pg_size_pretty, pg_encoding_to_char, pg_table_size, the regproc
  casts and others without is_coordinator_only, so the planner puts them into fragments. Data nodes never register them.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `RegisterFunctions()` and `RegisterCast()` mark every definition as coordinator-only, and `pg_size_pretty` is built in,
with the same ID. `tests/sql/cases/application_habits.sql` compares the results.

Test: `tests/regressions/data_types/pg_size_pretty_of_column_reports_corruption.py`.
