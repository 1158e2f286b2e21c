# An INSERT ... SELECT that starts after an acknowledged CREATE OR REPLACE VIEW reads the old view, and reports success without a row

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: P1, C6, C15
- Expected: INSERT 0 1, as the view has a row from before the statement was sent.
- Got: INSERT 0 0.
- Cause: the whole transaction starts under the event loop's cached catalog. If it sends no locking request,
src/coordinator/transaction/distributed_transaction.cc:246-256 confirms the snapshot and commits read-only, without comparing the
catalog's version as TransactionBlock::ConfirmSnapshot() (src/coordinator/session/state/transaction_block.cc:148) does.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a commit without participants calls `ConfirmSnapshotAndCatalog()`, which fails the attempt if the catalog has changed. The coordinator retries
it.

Test: `tests/regressions/ddl/write_without_rows_misses_acknowledged_ddl.py`.
