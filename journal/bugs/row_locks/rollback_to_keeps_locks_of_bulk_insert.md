# After ROLLBACK TO has undone a large INSERT, a session that waited for one of its keys waits until the transaction ends

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: Q1, G24
- Expected: as in PostgreSQL, the waiting INSERT continues after the ROLLBACK TO.
- Got: it still waits 2 s later.
- Cause: src/datanode/transaction_table.cc:179 releases the locks before the SpillRollbackRecord is applied. The waiter
  still finds the spilled row undecided, and request_access.cc:161 gives its lock back to the writer, after the rollback.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: as in [transactions/two_transactions_commit_the_same_primary_key](../transactions/two_transactions_commit_the_same_primary_key.md). The script depends
on timing; `SpilledRowTest.RollbackResumesOnlyTheWaitersOfItsCommands` forces the case.

Test: `tests/regressions/row_locks/rollback_to_keeps_locks_of_bulk_insert.py`.
