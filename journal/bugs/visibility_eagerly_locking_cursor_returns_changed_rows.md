# A cursor that locks in a WITH query, or has both LIMIT and a subquery in its select list, returns rows that its transaction has changed since

Found by a model during the fix of [other locking portals](visibility_locking_portal_sees_writes_since_bind.md).

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: no row that the transaction has updated or deleted since the Bind or DECLARE, as in PostgreSQL 15.
- Got: the rows at the time of the first Execute, or of DECLARE. The same holds for locks in a subquery, WITH TIES, a LIMIT that is
  volatile, reads a setting or has a subquery, LIMIT above a volatile condition, and LIMIT with OFFSET above a volatile select list.
- Cause: these cursors lock and store all rows at once, and CanRecheckRows() (src/sql/planner/planner.cc) excludes them.

Fix: none yet. [The other forms are fixed](connectors_locking_cursor_returns_row_changed_by_own_transaction.md). Here the check would have to
run below operators that read ahead.

Test: `tests/regressions/visibility_eagerly_locking_cursor_returns_changed_rows.py`.
