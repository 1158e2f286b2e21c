# If a primary is killed while prepared transactions hold millions of row locks, the group refuses all requests for longer than 10 s

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault
- Promise: P5
- Expected: a write to an unrelated table succeeds within 10 s of the kill.
- Got: 22 to 28 s with 14.4 million shared locks in 36 transactions, on a loaded machine. With 9.6 million it was 11 s, nearly all of it CPU time of the
new primary. The nodes need 3.5 GB.
- Cause: src/datanode/primary.cc:74 accepts no link until src/datanode/transaction_table.cc:101-118 has restored every lock and lock marker of every
prepared transaction. Their total has no limit but query_memory_mb.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: for a transaction with more than 256 KiB of logged locks, a new primary first only computes the range of the locked keys in each storage
(`UnrestoredLockRanges`). It then serves, and restores those locks and their markers in slices. A request that locks a key in such a range waits until all are restored.

Cost: unlocked rows between the locked ones of a table still wait for the whole restoration, also with `NOWAIT` or `SKIP LOCKED`. Write sets leave the overlay only
after it. Writes, and the locks of smaller transactions, are still indexed before the primary serves. `PromotionTest.NewPrimaryServesOtherKeysWhileItRestoresLocks`
checks that a lock that is not restored yet excludes others, and that its holder can end meanwhile.

Test: `tests/regressions/storage/failover_restores_prepared_locks_for_too_long.py`.
