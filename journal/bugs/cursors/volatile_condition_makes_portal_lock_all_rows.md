# With clock_timestamp() in its condition, a portal locks all rows for one fetched row, and a locking cursor returns a deleted row

Found by the model-run tests of the area `fetches`. Line numbers are those of the tested commit.

- Severity: wrong (also at 7fa759d)
- Trigger: plain use
- Promise: Q1, G24; docs/clients.md, Statements and cursors, whose exceptions do not include a volatile function without LIMIT or OFFSET
- Expected: as in PostgreSQL 15, two workers claim the jobs 1 and 2 with fetchval(), and the cursor omits the deleted job 2.
- Got: the second worker finds no job, and the cursor returns job 2.
- Cause: HasOnlyOutermostLocks() in src/sql/planner/planner.cc calls HasSideEffects(), which holds for any volatile function in WHERE or
  ORDER BY. That disables both CanLockOnDemand() and CanRecheckRows().
- Repeats: 3 of 3 runs; control, with now(), 0 of 1.

Fix: only a write or another locking clause below the outermost locks excludes a query from locking on demand. A volatile input
still [prevents the recheck under a LIMIT](../cursors/eagerly_locking_cursor_returns_changed_rows.md), where it could run twice.

Test: `tests/regressions/cursors/volatile_condition_makes_portal_lock_all_rows.py`.
