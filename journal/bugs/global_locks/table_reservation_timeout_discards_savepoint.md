# The lock_timeout of a LOCK TABLE inside a savepoint fails the query before that savepoint, so ROLLBACK TO gives 3B001

Found by the model-run tests of the area `contention`. Line numbers are those of the tested commit.

- Severity: needless failure (a regression of "Keep a retry's reservations for exactly as long as it needs them")
- Trigger: plain use
- Promise: C16 (a timeout keeps the savepoints), G16
- Expected: LOCK TABLE fails with 55P03 and ROLLBACK TO succeeds, as on 7fa759d and after only one failed attempt (the control).
- Got: the first SELECT, which has no lock_timeout and takes no lock, fails with 55P03. The savepoint does not exist.
- Cause: after two failed attempts, DistributedTransaction::Retry() waits in AcquirePendingReservations() with the lock_timeout of
  LOCK TABLE, and returns its error to the first statement that needs a snapshot.
- Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 0 of 1.

Fix: after that timeout, the attempt runs without reservations, and its own request for that lock fails at once with 55P03.
So the right statement reports the error, and the client waits for one `lock_timeout`, not two.

Test: `tests/regressions/global_locks/table_reservation_timeout_discards_savepoint.py`.
