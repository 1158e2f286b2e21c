# After a 40001 from a lock and ROLLBACK TO SAVEPOINT, one query shows the credit of a transfer without its debit

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: P2, D1, D9, C15
- Expected: a total of 200, or 40001 until the transaction ends.
- Got: a total of 230; NULL if the query comes 4 s later.
- Cause: src/coordinator/session/state/transaction_block.cc:178-180 replaces the snapshot and only then refuses the newer catalog,
with an error that does not abort the attempt. Line 221 restores the savepoint's old catalog, so a rewritten table is read from its
dropped storage under the new snapshot. That snapshot does not retain the storage, so the table can also read as empty.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `ConfirmSnapshotAndCatalog()` compares the catalogs before it replaces the snapshot, and its 40001 aborts the attempt, so no savepoint revives
it.

Test: `tests/regressions/ddl/old_catalog_under_new_snapshot_gives_wrong_total.py`.
