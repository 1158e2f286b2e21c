# Two deadlocked transactions wait for as long as an unrelated transaction holds a shared lock on one of their rows

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: G23
- Expected: one of the two gets 40P01 or 40001 within 5 s.
- Got: both still wait after 5 s. The cycle is found only when the third transaction ends.
  PostgreSQL 15 waits too, but G23 has no such exception.
- Cause: src/datanode/lock_table.cc:244: FindBlocker() returns only the earliest conflicting holder, so
  deadlock_detector.cc:72 never probes the other holders. A foreign key check is enough to take the shared lock.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: once a wait has lasted 50 ms, its probes follow every conflicting holder. A primary follows at most 50,000 additional holders per
second, so with tens of thousands of pairs of waiters and shared holders a cycle can still stay hidden until that contention ends.
`TransactionTest.EarlierHoldersOfSharedLocksDoNotHideADeadlock` has 100 unrelated holders on both rows.

Test: `tests/regressions/row_locks/deadlock_behind_shared_lock_is_not_detected.py`.
