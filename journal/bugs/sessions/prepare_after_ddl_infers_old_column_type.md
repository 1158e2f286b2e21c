# A statement that is prepared after an acknowledged ALTER COLUMN TYPE gets the column's old type, and then rounds every amount that it stores

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: P1, C6, Q1, Q10
- Expected: After `real` became `numeric`, a newly prepared INSERT infers `numeric`, and stores 12345678.91.
- Got: On another, busy coordinator it infers `real`, and stores 12345700 without an error, also in its later executions.
- Cause: src/coordinator/transaction/distributed_transaction.cc:246-248. Parse and Sync (PQprepare) form a whole transaction, which is planned
    with the loop's cached catalog. Its commit confirms the snapshot without the catalog comparison of TransactionBlock::ConfirmSnapshot()
    (src/coordinator/session/state/transaction_block.cc:144-149), and a commit without participants skips the manager's check.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a commit without participants calls `ConfirmSnapshotAndCatalog()`, which fails the attempt if the catalog has changed. The coordinator retries
it.

Test: `tests/regressions/sessions/prepare_after_ddl_infers_old_column_type.py`.
