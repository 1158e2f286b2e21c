# After 08007, a write commits while another transaction holds SHARE ROW EXCLUSIVE on its table

Found by the model-run tests of the area `record`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: G26, G28, G1
- Expected: LOCK TABLE waits for the writer's outcome, or the writer aborts.
- Got: the holder misses the withdrawal, and the balance is -100. The managers were paused for 15 s,
  and the writer's predecessor on a contended row was slow to read its result.
- Cause: after 08007, ~TransactionLocks() releases the implicit ROW EXCLUSIVE lock, although the
  manager can defer the commit behind its predecessor. GlobalLockTable::IsExcluded()
  (src/manager/global_lock_table.cc:252) rejects such a commit only for modes that conflict with
  ROW SHARE, so not for SHARE and SHARE ROW EXCLUSIVE.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: after 08007 for a commit with predecessors, the proxy sends an abort ahead of any release or acknowledgement. The manager thus decides
the transaction before its locks end.

Test: `tests/regressions/global_locks/unknown_outcome_commits_under_table_lock.py`.
