# A writer with a session-level advisory lock and a LOCK TABLE holder that requests that lock wait for each other without limit

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: G29, G23, P5 (docs/locks.md lists this cycle as undetected)
- Expected: one of the two statements fails with 40P01 or 40001.
- Got: both still wait after 10 s.
- Cause: src/coordinator/transaction/transaction_locks.cc:78 reports a writer's wait to the manager only if HasExplicitLocks(), which
omits session-level locks, so ClosesCycle() (src/manager/global_lock_table.cc:162) lacks that edge.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a writer with session-level locks reports its wait to the manager too (`Transaction::RecordSessionLocks()`).

Test: `tests/regressions/global_locks/advisory_and_table_lock_deadlock_is_undetected.py`.
