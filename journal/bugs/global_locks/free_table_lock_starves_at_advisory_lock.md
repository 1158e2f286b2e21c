# A whole transaction with an uncontended table lock, a write, a busy advisory lock and a read never commits

Found by the model-run tests of the area `accounting`.

- Severity: needless failure
- Trigger: plain use. The table lock can also be that of DDL, such as ALTER TABLE.
- Promise: G16, G28 (docs/locks.md: "the automatic retry of a transaction keeps its transaction-level advisory locks")
- Expected: the third attempt commits, as it does without LOCK TABLE (the control).
- Got: 40001 after 20 s.
- Cause: TransactionLocks::HandleMissedHolder() (src/coordinator/transaction/transaction_locks.cc)
  reserves no advisory lock if the attempt holds any table lock, and ExtendReservations() covers
  table locks only without row locks. Unlike in retries/retry_with_rows_starves_at_busy_table_lock, only
  the advisory lock is contended.
- Repeats: 3 of 3 runs on 5a984fe; control 0 of 1; 45c4b11 1 of 1. Under random load, once with
  pg_current_snapshot() instead of a table lock.

Fix: after the second failure, the next attempt inherits the rows and the advisory locks also if it has table locks, and requests only those again. The inherited locks end with the
inherited rows: when that request is queued, after 250 ms, or at their own timeout.

Cost: none was measured.

Test: `tests/regressions/global_locks/free_table_lock_starves_at_advisory_lock.py`.
