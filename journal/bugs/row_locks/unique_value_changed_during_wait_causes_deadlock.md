# An UPDATE of a unique column deadlocks with a payment if the column changes while the UPDATE waits for the row

Found by a model that read the code.

- Severity: promise
- Trigger: plain use
- Promise: G24
- Expected: the UPDATE holds no lock while it waits for the payment's foreign key check, so there is no deadlock.
- Got: a deadlock, after which one of the transactions runs again.
- Cause: WriteRowOperator::PredictLockMode() compares with the value before the wait. The UPDATE then holds kNoKeyUpdate
  while it waits for kUpdate.

Fix: an UPDATE that finds a changed key under its `kNoKeyUpdate` lock undoes that lock, and requests `kUpdate` as its first one.
An upsert still upgrades its lock if the value changes between its probe and its lock.

Test: `tests/regressions/row_locks/unique_value_changed_during_wait_causes_deadlock.py`.
