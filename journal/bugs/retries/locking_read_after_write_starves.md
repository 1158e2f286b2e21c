# A whole transaction that writes, and then takes an advisory lock on a key from a table, never gets a busy lock

Found by the model-run tests of the area `isolation`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G28, G16 (docs/locks.md: in a transaction that arrived whole, it is retried without losing its turn)
- Expected: it commits after one turn of each other client, as on 45c4b11 and without the INSERT (the control).
- Got: 40001 after 20 s, although it is granted the lock in every attempt.
- Cause: a grant that follows any wait fails the statement, and TransactionLocks::ReserveLocks()
  (src/coordinator/transaction/transaction_locks.cc) keeps the lock for the retry only if the
  attempt has no participant and no table lock. So each attempt queues, waits and fails again.
- Repeats: 2 of 2 runs; control 0 of 1; 45c4b11 0 of 1.

Fix: From its second such failure on, a transaction keeps the advisory lock for its next attempt even if it has written rows. A
holder of one of those rows that waits for the lock is then aborted by the detection of mixed deadlocks. A transaction that also
holds a table lock still keeps nothing.

Test: `tests/regressions/retries/locking_read_after_write_starves.py`.
