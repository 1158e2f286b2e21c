# Old copies of the managers abort a committed transfer on one group, and the newest directories then serve its other half

Suspected by a model from the code, and then reproduced on 7fa759d.

- Severity: lost data (half of an acknowledged transfer, without an error)
- Trigger: operator action
- Promise: P1, P2, G1, G3, and the remedy in docs/operations.md, Failures
- Expected: the total balance is unchanged, or the group stops with XX001.
- Got: the cluster serves the credit without its debit.
- Cause: the transaction is in flight in the copies, so they abort it. The newest managers check only that the group's log has the
  prepare's index, and not which decision follows it.

Fix: the abort cannot be avoided, because the run equals one with a power loss at the time of the copy. The group therefore logs each abort that it takes from a
heartbeat reply, with the position of the transaction's ID. A new primary lists them at its registration, and exits with XX001 if the managers have that
position and have committed the ID. The list ends at the group's next commit of a later write, which stops the managers of any other history. It keeps at least
the last 4,096 aborts.

The cost is one small record per such abort. If the manager must read one of the outcomes from its disk, the primary serves one heartbeat later. Other tests:
`StoredWriteTest`.

Test: `tests/regressions/manager/old_managers_abort_half_a_committed_transfer.py`.
