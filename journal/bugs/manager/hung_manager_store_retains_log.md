# A manager whose store hangs keeps running, and its log grows with every write

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: rare fault
- Promise: L23, O14
- Expected: with store_flush_mb = 1, the log stays within a few segments of 8 MiB, or the member stops accepting entries or exits.
- Got: the log holds all 100 MB that were written.
- Cause: the log is truncated only up to the store's durable index, and ManagerStore (src/manager/manager_store.cc) neither limits
  the entries that it applies while a Save() hangs, nor stops the node.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a manager whose save is stalled, and that has applied 32 MiB since the save began, acknowledges no further entries, like a data node with a backlog. If it is the primary, it hands over.
A member that is elected in that condition reports its flushes again, since it could otherwise never be promoted. The cost: if the stores of two managers hang for that long, the group waits.

Test: `tests/regressions/manager/hung_manager_store_retains_log.py`.
