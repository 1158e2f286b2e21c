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

Fix: none yet.

Test: `tests/regressions/commit_skip_locked_skips_rows_of_finished_transaction.py`.
