# Managers whose three directories come from an old copy reissue transaction IDs until a data node starts

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: operator action
- Promise: P4, G1, G3 (docs/operations.md says that they exit "once another node shows them a later state")
- Expected: an error or a wait until the data groups have confirmed the managers' state, or an ID above all committed ones.
- Got: txid_current() returns an ID below that of an acknowledged commit, and the catalog lacks an acknowledged table.
- Cause: ManagerPrimary (src/manager/manager_primary.cc) serves coordinators before the first heartbeat of any data group, and a restarted
  coordinator knows no later version. In manager/old_manager_copy_reissues_ids, the data nodes start together with the managers.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a manager primary opens no session and gives no snapshot until other nodes have confirmed its state: a coordinator that an earlier primary has served, or the primaries of all data
groups. It waits for a missing group only until 2 s after the first group's heartbeat, because the cluster must serve while a group is down. A failover with running coordinators costs
nothing. A restart of all nodes with a group down takes 2 s longer, and without any data group, even `SELECT 1` waits.

The case in which only the groups that are down have rows of the lost commits was [fixed later](../manager/old_managers_serve_while_written_group_is_down.md).

`LostStateTest.ManagersWithOldDisksServeNothingBeforeTheyStop` and `RestartedClusterServesWhileADataGroupIsDown` cover two groups.

Test: `tests/regressions/manager/old_managers_serve_before_data_nodes_start.py`.
