# DECLARE with SKIP LOCKED locks no row if its LIMIT reads a setting, or if it has LIMIT, OFFSET and a volatile select list

Found by the model-run tests of the area `fetches`. Line numbers are those of the tested commit.

- Severity: promise (regression of 51cd7f56)
- Trigger: plain use
- Promise: C7; docs/clients.md: a cursor with FOR UPDATE locks all of its rows when it is declared. PostgreSQL locks them at each FETCH.
- Expected: as at 7fa759d, another session gets 55P03 for job 2, also after ROLLBACK TO a savepoint that follows the DECLARE.
- Got: the other session locks job 2.
- Cause: for these queries CanLockOnDemand() holds and CanRecheckRows() does not (src/sql/planner/planner.cc). ReadRows() takes the
  Refill(0) of DECLARE for a row limit, and returns before any lock.
- Repeats: 3 of 3 runs; control, with a constant LIMIT, 0 of 1.

Fix: the plan of a declared cursor never has `can_lock_on_demand`. These two forms lock and store all rows at DECLARE again, and
so [do not omit changed rows](../cursors/eagerly_locking_cursor_returns_changed_rows.md).

Since then, a cursor or portal [locks each row when it is fetched](../../locking-cursors.md). The test now expects the lock after the FETCH.

Test: `tests/regressions/cursors/declared_cursor_locks_no_rows.py`.
