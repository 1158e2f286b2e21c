# Managers whose three directories come from an old copy reissue transaction IDs until a data node starts

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: operator action
- Promise: P4, G1, G3 (docs/operations.md says that they exit "once another node shows them a later state")
- Expected: an error or a wait until the data groups have confirmed the managers' state, or an ID above all committed ones.
- Got: txid_current() returns an ID below that of an acknowledged commit, and the catalog lacks an acknowledged table.
- Cause: ManagerPrimary (src/manager/manager_primary.cc) serves coordinators before the first heartbeat of any data group, and a restarted
  coordinator knows no later version. In tools_old_manager_copy_reissues_ids, the data nodes start together with the managers.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: none yet.

Test: `tests/regressions/remainders_old_managers_serve_before_data_nodes_start.py`.
