# While one cross-shard UPDATE waits for a row lock on one group, the log of another group is never truncated, and grows with every write

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: L23, G6
- Expected: with all members current, the log stays near store_flush_mb (64 MiB, "about what it replays at a start"), and below the 512 MiB of a lagging member.
- Got: after 700 MiB of updates of one row, the log has 809 MiB and does not shrink.
- Cause: the statement prepares on each group with its last request, so it stays prepared on the group whose row is free for as long as it waits on the other.
src/datanode/group_state.cc:268-271 keeps the durable index below the oldest prepare, and src/replication/replicated_log.cc:367 never truncates above it.
From the code, a restart would also hold that whole log in memory (src/replication/log_recovery.cc:72).
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a prepare that stays undecided from one flush to the next is copied into the store's progress record, and the replay index passes it.
That covers prepares of one part, which is about 256 KiB, up to 1 MiB in total. A larger one was [a further bug](../replication/large_prepared_transaction_retains_log.md).
`GroupStateTest` covers later parts, withdrawals and commits across restarts. The random simulation rarely reaches this path; with every
prepare copied at its first flush, it passed 3,000 seeds.

Test: `tests/regressions/replication/waiting_transfer_makes_log_grow_without_bound.py`.
