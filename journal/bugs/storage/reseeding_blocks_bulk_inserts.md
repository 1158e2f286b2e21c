# When a standby returns with an empty disk, every INSERT or COPY of over 4,096 rows on its group waits until the primary has read its whole store

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault
- Promise: P5, O15
- Expected: writes resume within 10 s; docs/guarantees.md gives 0.1-0.7 s for a standby that fails in any way.
- Got: with a store of 200 MB and reads of 10 MB/s, an INSERT of 10,000 integers takes 21 s.
- Cause: src/datanode/group_state.cc:324 creates the checkpoint on the only write-back thread, and src/storage/rocksdb_store.cc:216 verifies every block
there. Spills wait for that thread, and so do all prepares once 256 MiB of commits have queued (src/datanode/request.cc:128). The wait grows with the store.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a data node verifies its store on a thread of its own, and only then queues the checkpoint, a flush and hard links, on the write-back thread.

Cost: one more thread from the first checkpoint on. Table files that are written during the verification are verified only by the receiver, which does so before
it removes its own store.

Test: `tests/regressions/storage/reseeding_blocks_bulk_inserts.py`.
