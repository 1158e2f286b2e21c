# Closing a psycopg server-side cursor that ran no query fails with 0A000 and aborts the transaction

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: C1
- Expected: As on PostgreSQL, leaving `with connection.cursor("name")` before execute() has no effect, and the transaction commits.
- Got: 0A000, system relation "pg_catalog.pg_cursors" is not supported. The transaction's earlier INSERT is rolled back.
- Cause: src/sql/system_catalog has no pg_cursors, which psycopg's ServerCursor.close() queries if the cursor has no result.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `pg_cursors` lists the `name` and `is_holdable` of the session's named portals.

Test: `tests/regressions/cursors/psycopg_cursor_close_aborts_transaction.py`.
