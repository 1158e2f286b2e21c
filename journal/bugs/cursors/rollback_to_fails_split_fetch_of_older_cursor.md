# ROLLBACK TO fails a suspended FETCH with 55000, although its cursor has locked all rows before the savepoint

Found by the model-run tests of the area `fetches`. Line numbers are those of the tested commit.

- Severity: promise (regression of 8c61fb78)
- Trigger: plain use of the extended protocol, with a savepoint between the Bind of FETCH and its first Execute
- Promise: Q1, C7; docs/clients.md, Statements and cursors: DECLARE avoids this 55000
- Expected: the remaining IDs 2 and 3, as in PostgreSQL 15 and at 7fa759d.
- Got: 55000.
- Cause: PortalRows::ExtractRows() in src/coordinator/session/state/portal_rows.cc creates its result with LockTiming::kAtStart, and does
  not copy first_safe_serial_number_ from the cursor.
- Repeats: 3 of 3 runs; control, with RELEASE, 0 of 1.

Fix: the extracted rows inherit the cursor's `first_safe_serial_number_`.

Since then, a cursor or portal [locks each row when it is fetched](../../locking-cursors.md). The locks now belong to the FETCH, so the test
has the savepoint on either side of it.

Test: `tests/regressions/cursors/rollback_to_fails_split_fetch_of_older_cursor.py`.
