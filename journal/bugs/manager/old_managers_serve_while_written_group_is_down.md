# Managers on old copies of their directories serve while the only data group with rows of the lost commits is down

Suspected by a model's reading of the code, and then reproduced.

- Severity: wrong
- Trigger: operator action
- Promise: P4, G1, G3
- Expected: managers that stop with XX001, because group 1 has run beside their newest directories.
- Got: txid_current() returns an ID below that of an acknowledged commit, and the catalog lacks an acknowledged table.
- Cause: a group logged only the versions of its own commits, so group 1 confirmed the old state.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: each heartbeat reply has the version of the cluster's last writing commit, and each group logs it when it has risen. A group also reports the highest committed or undecided ID in its log:
old managers would otherwise reissue the ID of a prepare, and decide it by another transaction's outcome (`LostStateTest.ManagersWithOldDisksStopIfAGroupHasPreparedALaterId`).
The cost is up to four log entries a second in a group without writes, while other groups commit. [What remains undetectable](../../lost-manager-state.md).

Test: `tests/regressions/manager/old_managers_serve_while_written_group_is_down.py`.
