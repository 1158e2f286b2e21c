# After a group's outage has ended, ROLLBACK TO SAVEPOINT closes the connection with 57P01

Found by a model-run tester of recent changes (promise, ordinary fault). 78f3819f and 3f5e11b6 give `40001` on an open connection.

- Symptom: a write after a savepoint gets `57014` while its group is cut off or paused. Once all nodes are reachable again, `ROLLBACK TO` gives FATAL `57P01` at once,
  "the manager or a data group has not confirmed the release of its locks". It does not show if the primary has changed meanwhile, or with `ROLLBACK`. No data is lost.
- Cause, from the code: the rollback of the failed statement leaves a `ReleaseConfirmation` in `TransactionBlock::row_lock_release_`. Its call has lost a link, so `IsConfirmed()` stays false
  within that term. `ROLLBACK TO` fails with `40001` before it replaces the object, and the report of that error awaits it again.

Fix: a wait removes the calls that it has accepted, so a later wait does not judge them again.

Test: `tests/regressions/transactions/rollback_to_savepoint_after_outage_closes_connection.py`.
