# ROLLBACK TO releases the advisory locks of an older cursor, which then returns rows without their locks

Suspected by a model, and reproduced by a model-run random comparison with PostgreSQL 15.

- Severity: wrong
- Trigger: plain use: a cursor calls pg_try_advisory_xact_lock() in a FETCH that follows a savepoint
- Promise: Q1, C7
- Expected: as in PostgreSQL 15, the locks belong to the savepoint in which the cursor was opened, unless the cursor fails.
- Got: another session gets the locks of the returned jobs.
- Cause: DistributedTransaction::AcquireTransactionLock() records each lock under a new command ID.

Fix: a lock also records the first command of the earliest query that has requested it, and a rollback to a later savepoint keeps it.
If the cursor fails in a wait for an advisory lock, the rollback releases those since the savepoint, so that a deadlock ends. After any other
error of the cursor, they stay until the transaction ends or rolls back to before the cursor, where PostgreSQL releases them.
A portal that locks all rows at its first Execute counts as opened there, so a rollback to before it releases both kinds of lock, and fails the unread rows.
A repeated request for a held lock now scans the transaction's locks.

Test: `tests/regressions/cursors/rollback_to_releases_advisory_locks_of_cursor.py`.
