# A deadlock of two session-level advisory locks is reported only after 20 s

Found by the model-run tests of the area `contention`. Line numbers are those of the tested commit.

- Severity: promise (long wait)
- Trigger: plain use
- Promise: G29; docs/locks.md: "The request that closes it fails at once"
- Expected: 40P01 at once, as in an open transaction block (the control).
- Got: 40P01 after 20 s, for which both clients wait.
- Cause: Session::ShouldRetry() repeats the victim's statement, although the cycle goes through a session-level lock of an earlier
  transaction, which no retry releases. On 7fa759d the first of STATEMENTS has the bug. The second has it since
  "Check SET ROLE against the latest roles, and retry with session locks".
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: after a deadlock in a session with session-level locks, `DetectSessionLockDeadlock()` repeats the request before the next
attempt holds any lock. If the cycle remains, that attempt's deadlock goes to the client. A cycle of transaction-level locks is still retried.
It costs that session one round trip to the manager per deadlock. The fix covers advisory locks, `LOCK TABLE` and writers, but not DDL
that no query or `LOCK TABLE` precedes in its transaction.

Test: `tests/regressions/global_locks/session_lock_deadlock_is_retried.py`.
