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

Fix: none yet.

Test: `tests/regressions/residual_whole_transaction_starves_after_table_lock.py`.
