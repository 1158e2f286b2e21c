# A deadlock of a row lock and an advisory lock lasts while a third transaction shares the row

Found by the model-run tests of the area `record`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: G29
- Expected: the transaction that waits for the advisory lock gets 40001 after 1 s.
- Got: both still wait after 8 s, for as long as the unrelated transaction is open.
- Cause: DeadlockDetector::ListWaits() (src/datanode/deadlock_detector.cc) reports only the earliest
  holder of each awaited row, so DetectBlockedRowsPeriodically()
  (src/coordinator/transaction/global_lock_client.cc:93) does not see that its waiter blocks a row.
  row_locks/deadlock_behind_shared_lock_is_not_detected.py shows the same gap in the probes.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a data primary reports every holder that blocks a waiter (`GroupActivity::blocker_ids`).

Test: `tests/regressions/global_locks/mixed_deadlock_behind_shared_lock_is_undetected.py`.
