# A batch job that first takes an uncontended advisory lock cannot update a whole table beside transfers

Found by the model-run tests of the area `ledger`. Line numbers are those of the tested commit.

- Severity: promise (starvation)
- Trigger: plain use
- Promise: G21, G16
- Expected: the job commits in its second attempt, as it does without the lock (the control). README.md advises to take advisory locks first.
- Got: 40001 after 20 s, although no other session uses the lock. LOCK TABLE on an unrelated table has the same effect. 45c4b11 fails too.
- Cause: DistributedTransaction::AcquireTransactionLock() (src/coordinator/transaction/distributed_transaction.cc) calls
  reservations_.Release() before every request, also one that is granted at once. So each retry releases the rows that the previous
  attempt has reserved for it, and its scan is outdated again.
- Repeats: 3 of 3 runs; control 0 of 3.

Fix: a request releases the reserved rows only once the manager has queued it, or if it is a table lock that is not granted within 250 ms.
A retry that inherits rows also inherits the advisory locks that preceded its first row lock, so jobs that compete for one lock finish too.

Cost: one more round trip to the manager for such a retry. A table lock and a writer that waits for a reserved row block each other for 250 ms.
Jobs that compete for a table lock [can still starve](../retries/retry_with_rows_starves_at_busy_table_lock.md).

Test: `tests/regressions/retries/free_advisory_lock_starves_whole_table_update.py`.
