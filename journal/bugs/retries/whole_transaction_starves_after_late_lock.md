# A whole transaction that runs a query, takes a busy advisory lock and reads in a later statement never commits

Found by the model-run tests of the area `protocol`. Line numbers are those of the tested commit.

- Severity: promise (starvation)
- Trigger: plain use
- Promise: G16, G28
- Expected: the automatic retry keeps the lock, as it does if the locking statement itself reads a table (the control), and commits.
- Got: 40001 after 20 s, although it is granted the lock in every attempt. Repeating it never helps while the lock is busy.
- Cause: TransactionLocks::Acquire() (src/coordinator/transaction/transaction_locks.cc) calls ReserveLocks() only with
requires_current_snapshot. If CheckAccessesAreCurrent() fails a later statement instead, the lock is released, and each attempt takes
its snapshot before it queues again. It is the remainder of retries/locking_read_after_write_starves.py. The other holders commit
here, so a fix of retries/failed_lock_holders_livelock.py does not cover it.
- Repeats: 2 of 2 runs; control 0 of 2; 45c4b11 1 of 1.

Fix: both failures go through `TransactionLocks::HandleMissedHolder()`, which reserves the transaction-level advisory locks for the next attempt. A table lock is not reserved,
because without a transaction ID it would exclude the next attempt's own writes.

Test: `tests/regressions/retries/whole_transaction_starves_after_late_lock.py`.
