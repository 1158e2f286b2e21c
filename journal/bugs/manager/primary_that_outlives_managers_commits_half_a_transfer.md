# A data primary prepares a transfer for old copies of the managers before their first reply, and the newest managers commit it

Suspected by a model from the code, and then reproduced on 7fa759d.

- Severity: wrong (half a transfer is stored permanently, without an error)
- Trigger: operator action
- Promise: P2, G1, G3, and the remedy in docs/operations.md, Failures
- Expected: the total balance is unchanged, or the group stops with XX001.
- Got: the cluster serves the debit without its credit.
- Cause: a group attributed a prepare to the position of its last logged heartbeat reply, which both histories have. The newest
  managers have issued the same ID to another transaction, and report it as committed.

Fix: the prepare has [its coordinator's position](../manager/copy_of_running_managers_commits_half_a_transfer.md), and no longer only that of the group's last
heartbeat reply.

Test: `tests/regressions/manager/primary_that_outlives_managers_commits_half_a_transfer.py`.
