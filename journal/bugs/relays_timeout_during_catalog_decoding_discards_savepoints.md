# A statement timeout that expires while the coordinator decodes another session's DDL aborts the whole transaction, despite its savepoint

Found by the model-run tests of the area `relays`. Line numbers are those of the tested commit.

- Severity: needless failure
- Trigger: plain use. A transaction starts with a lock and a savepoint, and another session then commits over 64 KiB of unrelated definitions.
- Promise: C16 (a timeout keeps the savepoints), Q1
- Expected: the first query gives 57014, and ROLLBACK TO SAVEPOINT succeeds, as it does after small DDL (--control) and on 7fa759d.
- Got: ROLLBACK TO SAVEPOINT gives 25P02, "transaction is aborted", which clients do not retry.
- Cause: TransactionBlock::LoadCatalog() (src/coordinator/session/state/transaction_block.cc) waits interruptibly for the decoding,
  and ConfirmSnapshot() aborts the transaction after any of its errors.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a transaction with savepoints finishes the wait for the decoding, and reports the interrupt afterwards. Its timeout can be late by that time.

Test: `tests/regressions/relays_timeout_during_catalog_decoding_discards_savepoints.py`.
