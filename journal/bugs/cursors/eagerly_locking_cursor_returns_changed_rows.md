# A cursor that locks in a WITH query, or has both LIMIT and a subquery in its select list, returns rows that its transaction has changed since

Found by a model during the fix of [other locking portals](../cursors/locking_portal_sees_writes_since_bind.md).

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: no row that the transaction has updated or deleted since the Bind or DECLARE, as in PostgreSQL 15.
- Got: the rows at the time of the first Execute, or of DECLARE. The same holds for locks in a subquery, WITH TIES, a LIMIT that is
  volatile, reads a setting or has a subquery, LIMIT above a volatile condition, and LIMIT with OFFSET above a volatile select list.
- Cause: these cursors lock and store all rows at once, and CanRecheckRows() (src/sql/planner/planner.cc) excludes them.

Fix: a WITH query with one reader is inlined after the predicate pushdown. The step that locks the rows runs the limits and filters above the
locks themselves, and a computed LIMIT is evaluated once. The operators of a subquery in the select list do not read ahead, and a volatile input runs once, without the LIMIT.
These cursors now have the costs of [the other forms](../cursors/locking_cursor_returns_row_changed_by_own_transaction.md). Under LIMIT or OFFSET they evaluate
the select list at each fetch, as PostgreSQL does, and a subquery that aggregates a join runs once per row. [Some forms remain](../cursors/cursor_with_inner_locks_returns_changed_rows.md).

Test: `tests/regressions/cursors/eagerly_locking_cursor_returns_changed_rows.py`.
