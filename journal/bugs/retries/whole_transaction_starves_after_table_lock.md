# A whole transaction that runs a query, takes a busy table lock, and then reads, never commits

Found by the model-run tests of the area `residual`. Line numbers are those of the tested commit.

- Severity: promise (starvation)
- Trigger: plain use
- Promise: G16, G28
- Expected: the automatic retry commits, as it does with a transaction-level advisory lock, or without the first query (the control).
- Got: 40001 after 20 s.
- Cause: a retry keeps transaction-level advisory locks, but no table locks (src/coordinator/transaction/transaction_locks.cc). Each
  attempt takes its snapshot before it queues again, and so misses the previous holder's commit.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: after the second such failure, the next attempt acquires the same locks under its own ID, in the same order and with the same
`NOWAIT` and `lock_timeout`, and then takes its snapshot (`AcquirePendingReservations()`).

Cost: that attempt holds the locks during its earlier queries too, and its first query reports a lock timeout.
A transaction that has rolled a lock back is exempt, and so is [one with row locks](../retries/retry_with_rows_starves_at_busy_table_lock.md).

Test: `tests/regressions/retries/whole_transaction_starves_after_table_lock.py`.
