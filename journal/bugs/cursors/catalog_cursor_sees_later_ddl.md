# A cursor on a system catalog sees the DDL that its transaction has run between DECLARE and the first FETCH

Found by the model-run tests of the area `connectors`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, C7
- Expected: the rows at the time of DECLARE, as in PostgreSQL 15 and as for a user's table.
- Got: the cursor lists a table that was created later, and omits one that was dropped later.
- Cause: SessionState::ReadVirtualTable() (src/coordinator/session/state/session_state.cc:74) runs at the first read, with the session's
catalog of that time. The execution does not keep the catalog of its start.
- Repeats: 3 of 3 runs; control, without the DDL, 0 of 1.

Fix: StartQuery() gives a plan that reads system tables a source with the catalog of that moment, for cursors and portals alike. Functions
such as pg_get_indexdef() still use the current catalog, as in PostgreSQL. An open cursor retains the definitions that DDL has replaced.

Test: `tests/regressions/cursors/catalog_cursor_sees_later_ddl.py`.
