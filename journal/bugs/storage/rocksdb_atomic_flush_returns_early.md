# RocksDB's atomic flush can return before its batch is durable, so a checkpoint omits the batch and a reseeded member lacks rows

Found by a model-run test of a bare store, in which 174 of 1,440 checkpoints were incomplete. 57 reseeds on real processes lost nothing.

- Severity: loss
- Trigger: a flush beside another flush
- Promise: P1, O15
- Cause: `AtomicFlushMemTables` of RocksDB 9.10 pairs its column families with memtable IDs in the order of a hash table.

Fix: `cmake/rocksdb.cmake` compiles a copy of that file which looks each ID up by its column family. The flush inside an ingestion uses the same function.

Test: `tests/unit/storage/atomic_flush_test.cc` blocks the flush jobs in a listener, and so forces the interleaving.
