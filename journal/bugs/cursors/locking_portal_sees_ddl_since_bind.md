# A locking portal sees a TRUNCATE that its transaction ran between the Bind and the first Execute

Suspected in a model-run review, and reproduced on 3f5e11b6. The test's docstring has the promise, the symptom and the cause.

Fix: DDL records the command ID and the catalog for each bound locking query, as a write does, and the query later runs under both. So it keeps its rows like a cursor.
It used to drop that command ID after any DDL on its tables, even a `COMMENT`, and then also saw the writes since its Bind. Cost: none.

Rejected: 55006 as in PostgreSQL, because the released manual promises that DDL succeeds under an open cursor. Starting the portal before the DDL: within a `SECURITY DEFINER` function, it would get that role.

Test: `tests/regressions/cursors/locking_portal_sees_ddl_since_bind.py`.
