# A variable ignores the DDL of its own routine

Found by a model-run tester, on 3f5e11b6. A `DO` block dropped a column, read the table into a `%ROWTYPE` variable, and stored a balance of 5001 instead of 101.

Cause: a variable's type was resolved once, and rows are assigned by position.

Fix: The interpreter keeps the catalog of its variables, and carries them over before it binds anything under another one. A query whose catalog changes before
it starts is bound again. Cost: one comparison for each expression.

Test: `tests/regressions/definitions/variable_ignores_ddl_of_its_routine.py`.
