# SKIP LOCKED skips, and NOWAIT refuses, a row whose holder's ROLLBACK has been acknowledged

Found by the model-run tests of the area `isolation`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: ordinary fault
- Promise: G24, G1
- Expected: after an acknowledged ROLLBACK, another coordinator finds the row free, as in PostgreSQL.
- Got: no row, and 55P03, if the first coordinator's links are delayed by 0.3 s. A recorded history
  under load had it once without a proxy.
- Cause: DistributedTransaction::AbortAttempt() (src/coordinator/transaction/distributed_transaction.cc)
  only queues the abort, and ROLLBACK awaits only table and advisory locks. So no snapshot shows
  TransactionTable::WaitForPendingRelease() that the holder has ended.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: after `ROLLBACK`, `ROLLBACK TO` or an error, the session sends `ConfirmRelease` to each group on which the transaction has locked rows, and
completes the statement once all have answered. After a lost link the message is repeated, with the abort. That costs such a rollback one round trip.
If a group does not answer, a rollback completes after 5 s and a failed statement after 0.5 s, as for table locks. Awaiting the manager's
record instead would not cover `ROLLBACK TO`, nor a request under an older snapshot.

Test: `tests/regressions/row_locks/skip_locked_skips_row_after_rollback.py`.
