# A repeated READ COMMITTED query fails after ADD COLUMN

Found by a model-run tester, on 3f5e11b6. An unprepared `SELECT * ... FOR UPDATE OF` gave 0A000 if a joined table got a column while it waited.

Cause: the next run was planned under the new catalog, and refused for its other columns.

Fix: a repeated run returns the columns of the first one. If DDL has dropped one or changed its type, the statement gives 40001. Cost: none without DDL.

Test: `tests/regressions/definitions/repeated_query_fails_after_add_column.py`.
