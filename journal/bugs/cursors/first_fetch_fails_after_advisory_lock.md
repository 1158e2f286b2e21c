# The first FETCH of a cursor with FOR UPDATE gives 40001 if an advisory lock or LOCK TABLE has followed its DECLARE

Found by the model-run tests of the area `cursors`. Line numbers are those of the tested commit.

- Severity: needless failure
- Trigger: plain use
- Promise: Q1, C7 (the cursor has read and locked its rows at DECLARE, so G28 does not apply)
- Expected: as in PostgreSQL 15 and at 7fa759d, FETCH returns the locked rows. No other transaction can have changed them.
- Got: 40001, "a change between the transaction's snapshot and its lock", if another session has held the lock or written the table since
the DECLARE. With one FETCH before the lock, all later ones succeed.
- Cause: since 7dabc7d8, DECLARE replaces its stored rows with a second execution (src/coordinator/session/statement/utility_statements.cc).
That one calls CanAccessTables() at the first FETCH (src/sql/executor/execution.cc, ComputeBatch), as if it were a new query.
- Repeats: 3 of 3 runs; control, which fetches one row before the lock, 0 of 1.

Fix: DECLARE has one execution again, which [locks its stored rows again](../cursors/locking_cursor_returns_row_changed_by_own_transaction.md).

Test: `tests/regressions/cursors/first_fetch_fails_after_advisory_lock.py`.
