# asyncpg's Cursor.forward() fails on a new cursor with FOR UPDATE, and aborts the transaction

Found by the model-run tests of the area `drivers`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: C1, C7
- Expected: forward(2) skips two rows, and the next row has the ID 3, as in PostgreSQL.
- Got: 55000: portal cannot be run.
- Cause: src/coordinator/session/protocol/extended_query.cc:134 does not start a named portal that
    acquires locks at Bind, and statement/utility_statements.cc:213 refuses MOVE and FETCH on a
    portal that has not started.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: FETCH and MOVE start the query of a portal that has only been bound.

Test: `tests/regressions/cursors/asyncpg_cursor_forward_fails.py`.
