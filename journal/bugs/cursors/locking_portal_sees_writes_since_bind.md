# A portal with a locking clause returns its transaction's writes since its Bind

Suspected by a model from the code, and then reproduced on 7fa759d.

- Severity: wrong
- Trigger: plain use of the extended protocol, with another statement between Bind and the first Execute
- Promise: Q1
- Expected: the rows at the time of Bind, except those that the transaction has updated or deleted since, as in PostgreSQL 15.
- Got: the rows at the time of the first Execute.
- Cause: Session::HandleBind() starts only a portal that takes no locks. The others get their command ID at the first Execute.

Fix: a portal that can lock on demand starts at its Bind, unless its Execute follows at once. It reads under the command ID of that start, and locks under a new
one for each fetch, so that a savepoint in between owns the locks. `Execute::read_command_offset` tells the data node both, and a lock treats a row that was
written between them as deleted. The cost is one byte per request. A portal that writes still starts at its Execute, and sees the transaction's earlier writes,
as in PostgreSQL 15, on which the script's cases were run. [Cursors that lock all rows at once](../cursors/eagerly_locking_cursor_returns_changed_rows.md) are
unchanged.

Test: `tests/regressions/cursors/locking_portal_sees_writes_since_bind.py`.
