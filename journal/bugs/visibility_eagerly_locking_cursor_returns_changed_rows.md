# A locking cursor with LIMIT, or a declared one with SKIP LOCKED, NOWAIT or a volatile function, returns rows that its transaction has changed since

Found by a model during the fix of [other locking portals](visibility_locking_portal_sees_writes_since_bind.md).

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: no row that the transaction has updated or deleted since the Bind or DECLARE, as in PostgreSQL 15.
- Got: the rows at the time of the first Execute, or of DECLARE.
- Cause: these cursors lock and store all rows at once. A plan without ExecutablePlan::can_lock_on_demand cannot replace a row that
  it omits, and DECLARE cannot run a plan twice unless sql::CanRepeatLocks().

Fix: none yet. The same fix would make a scan that ends at its `LIMIT` return too few rows, so the planner needs an on-demand variant of such plans first. A
second run of a declared query could lock other rows under `SKIP LOCKED`, and would repeat the effects of a volatile function.

Test: `tests/regressions/visibility_eagerly_locking_cursor_returns_changed_rows.py`.
