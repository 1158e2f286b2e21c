# Behind waiting DDL, an idle transaction still blocks a writer that holds an advisory lock

Found by the model-run tests of the area `isolation`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: G26, D2 (docs/locks.md: a forgotten open transaction blocks the DDL, but not the table)
- Expected: the documented lock, check, write transaction continues after the drain timeout of 2 s,
  as a writer without an advisory lock does (the control).
- Got: it waits until the idle transaction ends, and keeps its advisory lock meanwhile.
- Cause: the fix of ddl/idle_transaction_blocks_table_behind_ddl is incomplete. With any explicit or
  session-level lock, TransactionLocks::WaitForTables() (src/coordinator/transaction/transaction_locks.cc)
  queues for ROW EXCLUSIVE at the manager. The DDL's replacement request precedes that queue, and
  counts as a holder in kAnnounced too.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: every writer waits under one condition: its loop knows a draining or granted lock that excludes it. A writer with other locks still queues at the manager, but only so that
deadlocks are found, and withdraws that request when the condition ends. `GlobalLockTest.OverlappingIdleWritersBlockATableForAtMost8Seconds` also covers session-level locks and table locks.

Test: `tests/regressions/global_locks/idle_transaction_blocks_advisory_lock_writers.py`.
