# A stable function in a READ COMMITTED cursor fails after DDL

Found by a model-run tester, on 3f5e11b6. `FETCH` gave 40001 after a `REFRESH`, `GRANT` or `CREATE INDEX` on a table that the function reads.

Cause: its query was planned under the catalog of the transaction's latest statement, but read under the cursor's snapshot.

Fix: a stable routine plans under the catalog of its calling statement. Cost: an open cursor keeps its catalog allocated.

Test: `tests/regressions/definitions/stable_function_in_cursor_fails_after_ddl.py`.
