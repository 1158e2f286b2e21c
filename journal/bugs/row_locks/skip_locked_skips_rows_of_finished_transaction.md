# After a large transaction's COMMIT has returned, SKIP LOCKED skips its rows and NOWAIT refuses them

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: G24, P1
- Expected: with no open transaction, both statements return the row.
- Got: no row from SKIP LOCKED, and 55P03 from NOWAIT.
- Cause: src/datanode/transaction_table.cc:387 releases the locks of a finished transaction in slices of 512, and
  request_access.cc:139 treats a lock that awaits its release like one of a running transaction. A large ROLLBACK TO
  (transaction_table.cc:186) releases in slices too.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a request with NOWAIT or SKIP LOCKED waits for a blocker that is being released or rolled back in slices, and for one that has finished
in the mirror's latest snapshot but whose decision has not arrived. It then tries again. So it can wait as long as that release takes.
`LockReleaseTest` and `TransactionTest.SkipsNoRowOfAFinishedTransactionWhoseDecisionIsLost` force the three cases. A ROLLBACK is
acknowledged before the groups receive it, so a request through another link can still overtake that message.

Test: `tests/regressions/row_locks/skip_locked_skips_rows_of_finished_transaction.py`.
