# A whole transaction that runs a query, waits for a session-level advisory lock, and then reads, gets 40001 without a retry

Found by the model-run tests of the area `residual`. Line numbers are those of the tested commit.

- Severity: needless failure
- Trigger: plain use
- Promise: G16, G17 (the exceptions in docs/clients.md do not include session-level locks)
- Expected: the automatic retry commits, as it does with a transaction-level lock (the control).
- Got: 40001 as soon as the lock is granted.
- Cause: AcquireSessionLock() (src/coordinator/session/statement/lock_statements.cc) calls PreventRetry(), because a retry would count
  the lock twice. The later read then finds that the snapshot misses the previous holder.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a session-level lock no longer removes the checkpoint. The session records the counts that its locks had there, and
RewindAdvisoryLocks() restores them before a retry. An unlock still prevents the retry. The script now also checks the counts.
The retry queues for the lock again: with 8 competing clients, all 264 transactions committed (before: 1 of 1,032), the slowest in 2.4 s.

Test: `tests/regressions/residual_session_lock_prevents_automatic_retry.py`.
