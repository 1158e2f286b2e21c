# A prepared CREATE TABLE AS with an enum parameter creates a column with the labels that the enum had at Parse

Found by the model-run tests of the area `archives`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use. ALTER TYPE between the preparation and the execution (--control prepares after it).
- Promise: C6, D17, Q1
- Expected: as in PostgreSQL 15, the column has the current labels.
- Got: the column has the old ones. It rejects an added label with 22P02, enum_range() lists the old labels, and a row that shows
'open' does not equal 'open'. If the parameter is an added label, backups then fail at that row.
- Cause: be620a18. UtilityRunner::Run(ast::Ddl) in src/coordinator/session/statement/utility_statements.cc passes prepared->parameter_types to the
DDL without RefreshPlan() or GetCurrentType(), so the table's definition stores the outdated version of the enum.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the DDL editor takes each parameter's type from its own catalog, and fails with 42704 if the type was dropped, which would leave a column
without a type. `RefreshPlan()` does not fit, because it rejects a query whose result columns have changed.

Test: `tests/regressions/data_types/prepared_create_table_as_stores_old_enum.py`.
