# After a power loss that tears an unflushed append to the MANIFEST, a member discards its store and deletes its log; if that happens on all three members, the group's data is gone

Found by the model-run tests of the area `power`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: G2, P1
- Expected: no flushed byte has changed, so each member ignores the incomplete record, replays its log, and the group serves every acknowledged row.
- Got: each member logs "checksum mismatch", moves its store to store/damaged and removes its log segments. All three stay recovering.
- Cause: an append crosses a 4 KiB boundary; the file size and the first block are durable, and the second block reads as zeros. The script simulates
that state; default ext4 under concurrent fsyncs journaled a size beyond an unwritten extent in 11 of 65 such appends. cmake/rocksdb.cmake:43-46 accepts
zeros only from a record's header on, so DB::Open reports corruption, src/storage/rocksdb_store.cc:127-136 opens an empty store, and
src/replication/log_recovery.cc:125-133 removes the log. Keeping the log does not suffice, because it is truncated. Managers use the same code.
- Repeats: 5 of 5 runs; control 0 of 4.

Fix: each sync of a MANIFEST also records its size in a `SYNCED_SIZE` file (src/storage/rocksdb_manifest.h). A start checks the records up to that size, and
truncates the rest before RocksDB reads it. Accepting any invalid last record instead would take damage for a torn write. The cost is one more `fdatasync` for
each MANIFEST sync, on a background thread. A MANIFEST that an earlier release wrote has no such file, so the first start after an upgrade has only the checks
of RocksDB. `StoreFaultTest.TornAppendToTheManifestLosesNothing` also covers it.

Test: `tests/regressions/storage/torn_manifest_append_destroys_group.py`.
