# A cursor that joins, sorts or otherwise combines the rows of a locking subquery or WITH query returns rows that its transaction has changed since

This is the remainder of [an earlier bug](../cursors/eagerly_locking_cursor_returns_changed_rows.md), found by a model.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: no row that the transaction has updated between the DECLARE and the first FETCH, as in PostgreSQL 15.
- Got: the rows at the time of the DECLARE. The same holds for several locking clauses at different levels, and for a volatile condition
  together with LIMIT or OFFSET above the locks.
- Cause: DECLARE locks and stores the whole result. StreamsLockedRows() or CanRecheckRows() (src/sql/planner/lock_recheck.cc) excludes the query.

It stayed open at first. The recheck would have to run below operators that read ahead. They could buffer a replacement row whose lock ROLLBACK TO then
releases, and the step that locks at DECLARE would have to run them a second time. That has not been tried.

Since then, a cursor or portal [locks each row when it is fetched](../../locking-cursors.md). That fixed it.

Test: `tests/regressions/cursors/cursor_with_inner_locks_returns_changed_rows.py`.
