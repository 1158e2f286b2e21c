# A member whose MANIFEST has a flipped length bit or a zeroed record header reports no damage, and deletes its newer table files and its log; if no peer has an intact copy, the rows are gone

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: O14, G3
- Expected: XX001 or a repair. A damaged store is kept in store/damaged in case no peer has a copy (src/storage/README.md, invariant 6).
- Got: with one such fault on each member, all three delete their table files without logging an error, and the group does not serve again.
- Cause: RocksDB's reader, also as patched in cmake/rocksdb.cmake:44-47, takes the record for a torn tail, so DB::Open (src/storage/rocksdb_store.cc:242)
succeeds and removes the files that the later records name. src/replication/log_recovery.cc:125-133 then removes the log. Nothing records the
index that the store had flushed, with which a start could tell this from an old disk.
- Repeats: 4 of 4 runs; control 0 of 3.

Fix: an invalid record below the [recorded size](../storage/torn_manifest_append_destroys_group.md) is damage, and is found before RocksDB opens the store and
deletes files. The same holds for table files without `CURRENT`. The member [keeps its store and log](../storage/transient_read_errors_destroy_group.md), and exits
with XX001 if no peer has a copy. The script now requires that message. `StoreFaultTest.DamagedManifestDeletesNoTableFile` shows that a repaired MANIFEST brings
all rows back.

Test: `tests/regressions/storage/damaged_manifest_opens_as_earlier_state.py`.
