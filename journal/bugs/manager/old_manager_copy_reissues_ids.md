# Managers whose three directories come from an old copy issue transaction IDs a second time

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: operator action
- Promise: P4, G1, G3 (docs/operations.md: "All three lose their data: the group does not form").
The lost commits themselves are outside the promises; only serving afterwards is the bug.
- Expected: the managers refuse to serve, because the data groups have seen later IDs.
- Got: pg_current_xact_id() returns an ID that is not above one of a committed transaction.
- Cause: the manager (src/manager/manager_primary.cc) serves coordinators without comparing its state
with the highest ID and snapshot version that the data groups have stored.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the managers [stop for good](../manager/two_lost_manager_disks_hide_old_commits.md) at the first heartbeat that shows a later state.

Test: `tests/regressions/manager/old_manager_copy_reissues_ids.py`.
