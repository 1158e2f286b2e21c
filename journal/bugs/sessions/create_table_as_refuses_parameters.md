# CREATE TABLE AS and SELECT INTO fail when their query has a bound parameter

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q1, Q2, C1
- Expected: The table is created with the selected row, as in PostgreSQL.
- Got: 42P02, there is no parameter $1.
- Cause: src/coordinator/session/cache/statement_cache.cc:70-75 does not find the query of a DDL statement, so no parameter is inferred,
    and src/coordinator/session/statement/utility_statements.cc:291 passes none of the portal's parameters to the DDL.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: Parse plans such a query to infer the parameter types, and the DDL binds and runs it with the portal's values.
`tests/sql/cases/table_definitions.sql` has further cases.

Test: `tests/regressions/sessions/create_table_as_refuses_parameters.py`.
