# A %ROWTYPE variable gets the wrong columns after concurrent DDL

Found by a model-run tester, on 3f5e11b6. A function that waited for `DROP COLUMN` stored a balance of 501 instead of 101.

Cause: the wait moved the transaction to a newer catalog, while the variables and the result kept the old columns.

Fix: The interpreter keeps the catalog of its variables, and carries them over before it binds anything under another one. A query whose catalog changes before
it starts is bound again. A result is converted back to the columns that its caller expects. Cost: a caller that expects a dropped column gets 40001.

Test: `tests/regressions/definitions/row_variable_gets_wrong_columns_after_ddl.py`.
