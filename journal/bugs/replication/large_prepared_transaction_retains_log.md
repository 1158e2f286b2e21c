# While a cross-shard UPDATE of over 256 KiB waits for a row lock on one group, the log of another group grows with every write

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: L23, G6
- Expected: with store_flush_mb = 1, the log stays within a few segments of 8 MiB, as it does beside a small UPDATE (the control).
- Got: the log holds all 100 MiB that were written.
- Cause: the statement stays prepared on the group whose row is free. GroupState (src/datanode/group_state.cc) copies only a prepare of
  one part into the store's progress record, and keeps the replay index below any larger one.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: each part that the replay index passes is stored once, under a key of its own, so the size of a prepare no longer matters. One flush copies at most 32 MiB, because the
loop's thread does that. The cost is about 50 bytes of memory per logged transaction, and a second write of a prepare that outlives a flush. `GroupStateTest` covers parts on both sides of the
replay index, and the limit. With every prepare copied at its first flush, the random simulation passed 1,500 seeds.

Test: `tests/regressions/replication/large_prepared_transaction_retains_log.py`.
