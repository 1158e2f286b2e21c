# A fetch from a portal with FOR UPDATE ignores a lock_timeout that was set after the portal's first fetch, and waits without a limit

Found by the model-run tests of the area `connectors`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: C10
- Expected: 55P03 after 100 ms, as in PostgreSQL 15.
- Got: the fetch waits until statement_timeout gives 57014, or else until the row's holder ends.
- Cause: only a statement's start calls ConfigureLockWaits() (src/coordinator/session/query/query_execution.cc:261). A portal that locks
on demand sends its later requests from RunPortal(), with the lock timeout of the transaction's previous query.
- Repeats: 3 of 3 runs; control, which sets lock_timeout before the first fetch, 0 of 1.

Fix: Session::BeginStatement() passes the current lock_timeout to the transaction, which covers Execute, FETCH and MOVE. It costs nothing.

Test: `tests/regressions/cursors/portal_fetch_ignores_lock_timeout.py`.
