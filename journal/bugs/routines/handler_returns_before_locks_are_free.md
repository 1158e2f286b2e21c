# A function whose exception handler has rolled back its locks returns while other sessions still find them held

Found by a model-run tester of the area `locks` (wrong answer, ordinary fault). 3f5e11b6 has it too. The fix of
[locks_outlast_failed_transaction](../global_locks/locks_outlast_failed_transaction.md) does not cover it.

- Symptom: while its coordinator's messages are delayed, the caller gets the function's result. Another session's `SKIP LOCKED` then skips the row, and its `pg_try_advisory_xact_lock()` returns false.
- Cause: `RoutineFrame` calls `UndoToLastSavepoint()`, and no `ConfirmLockReleases()` precedes the statement's completion.

Fix: `UndoToLastSavepoint()` marks the block, and a statement that completes or is suspended with that mark in an open transaction calls `ConfirmLockReleases()` once. The end of the transaction clears the mark,
because the commit follows the releases. That was not true of a read-only commit, which does not wait for the manager, so a transaction that has rolled back a table or advisory lock now commits through the manager.

Cost: one round trip for a statement in a transaction block that has caught any exceptions. As after `ROLLBACK TO`, a release that is not confirmed closes the connection with `57P01`.

Test: `tests/regressions/routines/handler_returns_before_locks_are_free.py`.
