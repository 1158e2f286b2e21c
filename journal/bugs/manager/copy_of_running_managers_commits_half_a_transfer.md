# Copies of running managers commit a transfer that prepared on one group just before all nodes were killed

Suspected by a model from the code, and then reproduced on 7fa759d.

- Severity: wrong (half a transfer is stored permanently, without an error)
- Trigger: operator action
- Promise: P2, G1, G3
- Expected: the total balance is unchanged, or the group stops with XX001.
- Got: the cluster serves the debit without its credit.
- Cause: a group attributed a prepare to the position of its last logged heartbeat reply. The copies have that position, but not the
  step that issued the transaction's ID, so they issue the ID again and report it as committed.

Fix: a transaction's first locking request to a group carries its coordinator's latest `HistoryPosition`, in which its ID has been issued. Each prepare and
spill record has that position, and each heartbeat lists those of the undecided ones. If the managers lack one, the primary exits with XX001 before it takes a
decision. The cost is about 14 bytes in that request and in each such record, and 2 bytes in other requests. One position for the whole group would not do: a
primary can have undecided writes of two histories.

Other tests: `StoredWriteTest`, which also covers bulk loads.

Test: `tests/regressions/manager/copy_of_running_managers_commits_half_a_transfer.py`.
