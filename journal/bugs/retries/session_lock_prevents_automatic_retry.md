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

The tests of the area `contention` found another form: a whole transaction that takes a free session-level lock and then updates a hot row gets 40001 without a retry too.

A first attempt restored the session's lock counts before the retry, and was undone because it [caused a livelock](../global_locks/session_lock_retries_livelock.md).
With it, the second form starved for 20 s, because `DistributedTransaction::AcquireSessionLock()` released the reserved rows even for a request that was granted at once.

Fix: a retry restores the counts, and passes the locks that only its attempt had taken to `TransactionLocks::UndoSessionLocks()`. They become unused reservations, so the retry keeps its turn and
their release fails no other holder. The victim of a deadlock releases them, and reservations that follow row locks have a timeout. Only a request that is queued releases the reserved rows.

Remains: a statement that reads a table and takes several new session-level locks is not retried if a later one fails with 40001. It releases the earlier ones as used locks, as before.

Test: `tests/regressions/retries/session_lock_prevents_automatic_retry.py`, and [that of the second form](session_lock_prevents_retry_of_row_conflict.md).
