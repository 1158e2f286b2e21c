# A group whose three directories come from an old copy serves a debit without its credit

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: operator action
- Promise: G1, G3 (docs/operations.md: "All three lose their data: the group does not form").
The lost commits themselves are outside the promises; only serving afterwards is the bug.
- Expected: the group refuses to serve, because the manager has seen a later state of it.
- Got: `cluster up` exits with 0, and the total of the accounts has changed.
- Cause: the manager accepts the registration of a data primary (src/manager/manager_primary.cc)
without comparing its log position with one that the group has reported before.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the manager [records the log index of each committed write](../replication/group_with_old_disks_serves_partial_commits.md), and a primary that lacks it exits with XX001.

Test: `tests/regressions/replication/old_group_copy_serves_half_a_transfer.py`.
