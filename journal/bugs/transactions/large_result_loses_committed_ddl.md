# A whole transaction with DDL and more than 64 KiB of results commits its row changes without its DDL

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: P1, D1
- Expected: after COMMIT succeeds, the new table and its row exist.
- Got: COMMIT succeeds and the UPDATE is stored, but the table does not exist (42P01).
- Cause: src/coordinator/session/state/transaction_block.cc:154: MakeInteractive() does not wait for a statement that was
  started early with locks_first. That statement later sets needs_new_snapshot, and ConfirmSnapshot() at line 150 reloads
  the catalog of a transaction that is no longer whole, which discards its uncommitted DDL.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `MakeInteractive()` awaits all locking requests, and `TransactionBlock::ConfirmSnapshot()` never replaces a catalog with uncommitted DDL: it
keeps it, or the attempt fails.

Test: `tests/regressions/transactions/large_result_loses_committed_ddl.py`.
