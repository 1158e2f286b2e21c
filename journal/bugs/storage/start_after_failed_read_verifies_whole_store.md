# After one failed read of a table file, the member's next start reads its whole store before it answers

Found by the model-run tests of [large stores](../../large-stores.md).

- Severity: long wait
- Trigger: rare fault
- Promise: O14
- Expected: a start reads an amount that does not depend on the size of the store.
- Got: it reads every table file, which takes longer than the 120 s of `cluster start` on a large store.
- Cause: RocksDbStore::Open() in src/storage/rocksdb_store.cc calls OpenAndVerify(), because the marker does not name the block that failed.

Fix: none yet. The marker could name the file and the offset, and the start would then read that block alone.

Test: `tests/regressions/storage/start_after_failed_read_verifies_whole_store.py`.
