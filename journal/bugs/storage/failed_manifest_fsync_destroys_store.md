# One fsync of the MANIFEST that fails with EIO destroys a member's store, and its restart deletes its log; if that happens on all three members, the group's data is gone

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: O14, P1, G2
- Expected: each member exits with 58030. After a restart it has its earlier store and its log, and the group serves every acknowledged row.
- Got: each member moves its store to store/damaged and discards its log. All three stay recovering.
- Cause: after the failed fsync, RocksDB's IngestExternalFiles (src/storage/rocksdb_store.cc:91) deletes the new table files, although the
MANIFEST has the record that names them. The next start takes the missing file for damage and opens an empty store (rocksdb_store.cc:132),
and src/replication/log_recovery.cc:125-133 then removes all log segments, before any peer has supplied a copy.
- Repeats: 4 of 4 runs; control 0 of 3.

Fix: a record whose sync failed lies beyond the [recorded size](../storage/torn_manifest_append_destroys_group.md), so the next start removes it. If the sync of the
size file fails instead, either size can survive, so the process deletes no further file of the store.

Test: `tests/regressions/storage/failed_manifest_fsync_destroys_store.py`.
