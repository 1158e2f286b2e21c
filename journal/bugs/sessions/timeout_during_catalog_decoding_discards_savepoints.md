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

Fix: a transaction with savepoints decodes the new snapshot's catalog before it moves to that snapshot, so an interrupt leaves both unchanged. A first
fix (4f535c3) made the wait uninterruptible, which delayed the timeout by the time of the decoding.

Test: `tests/regressions/sessions/timeout_during_catalog_decoding_discards_savepoints.py`. `SessionTest.TimeoutInterruptsCatalogDecodingAndKeepsSavepoints`
suspends the decoding for 5 s; with the first fix, its timeout of 50 ms took those 5 s.
