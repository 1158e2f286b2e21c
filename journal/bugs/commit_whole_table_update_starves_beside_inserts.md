# An UPDATE of a whole table fails with 40001 after 20 s while other sessions insert rows and update them soon afterwards

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G21
- Expected: the UPDATE finishes.
- Got: 40001 after 20 s.
- Cause: src/coordinator/transaction/distributed_transaction.cc:367 reserves only the rows that the failed attempt locked.
  Each new snapshot has new rows; one of them changes before the scan reaches it, so the attempt is outdated again.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: none yet.

Test: `tests/regressions/commit_whole_table_update_starves_beside_inserts.py`.
