# pg_advisory_lock() fails with 40001 but keeps the lock, so it is still held after the client's retry and its unlock

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: G25, Q1
- Expected: after one successful lock and one unlock, another session gets the lock.
- Got: pg_try_advisory_lock() returns false in the other session.
- Cause: src/coordinator/session/statement/lock_statements.cc:70 counts the lock, and the refresh at line 88 can fail afterwards
(src/coordinator/session/state/transaction_block.cc:180) without releasing it.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the lock is counted only after the last step that can fail, and is released otherwise.

Test: `tests/regressions/global_locks/failed_advisory_lock_stays_held.py`.
