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

Fix: none yet. An attempt restored the session's lock counts before the retry, and was undone because it
[caused a livelock](../global_locks/session_lock_retries_livelock.md). The retry would have to keep the granted lock as a reservation.

The tests of the area `contention` found another form: a whole transaction that takes a free session-level lock and then updates a hot row
gets 40001 without a retry too. With the undone fix it starved for 20 s instead, because `DistributedTransaction::AcquireSessionLock()` releases
the reserved rows even for a request that is granted at once. A fix must change that as well.

Test: `tests/regressions/retries/session_lock_prevents_automatic_retry.py`.
