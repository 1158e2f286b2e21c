# After 08007, a transaction's advisory lock is released before the transaction commits

Found by the model-run tests of the area `record`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: G28, G25, G1
- Expected: of two withdrawals of the whole balance under pg_advisory_xact_lock(), one inserts a row.
- Got: both do, and the balance is -100. The managers were paused for 15 s.
- Cause: after 08007, ~TransactionLocks() (src/coordinator/transaction/transaction_locks.h) sends
  ReleaseLock behind the commit. The manager defers that commit behind its predecessor on a hot
  row (DecideCommit() in src/manager/manager_state.cc), but applies the release at once.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: after 08007 for a commit with predecessors, the proxy sends an abort ahead of any release or acknowledgement. The manager thus decides
the transaction before its locks end.

Test: `tests/regressions/global_locks/unknown_outcome_releases_advisory_lock.py`.
