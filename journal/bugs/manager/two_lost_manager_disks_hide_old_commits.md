# If two managers lose their directories while the third was down, managers abort on a CHECK, and rows that were committed while all three were healthy vanish

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: O15, G1, P1, P4
- Expected: only the commits that were acknowledged while the third manager was down are lost (docs/operations.md, Failures), so all 100 accounts
exist, with the old or the new balance. A refusal to serve would also keep G1. No node aborts.
- Got: all three managers abort with "known_version <= state.GetVersion()". After a coordinator restart, count(*) and sum(balance) are (50, 500) instead
of (100, 1000), without an error.
- Cause: the manager's xmax and version go back, and nothing compares them with what the other nodes have seen. src/manager/replies.cc:11 aborts on a
coordinator's later version. The data nodes keep rows whose writer IDs are now above xmax and have dropped the versions before them, so those rows are
invisible until their IDs are issued again; snapshots fail with 72000 until the version reaches the old horizon (src/datanode/request.cc:287).
- Repeats: 4 of 4 runs for the rows, 2 of 3 for the aborts; control 0 of 2.

Fix: if another node shows a later state of [the manager's own history](../manager/coordinator_marks_newest_managers_as_lost.md), the primary logs `RecordStateLoss`. A deposed primary cannot commit that entry, so it is
never a false alarm. Every manager that applies it exits with XX001, also after a restart. The evidence is a later version, or a commit whose write index the
manager has not recorded. Versions alone were not enough, because the manager's version catches up while a group is down. Advancing the version and `xmax` to
continue was rejected: the outcomes and the DDL of the lost versions are unknown.

Managers that have lost entries still serve until the first such message arrives, and cannot detect the loss of commits that no running node knows and that
wrote no rows. The script now requires the error if the cluster does not serve. `tests/simulation/cluster/lost_state_test.cc` covers both kinds of evidence.

Test: `tests/regressions/manager/two_lost_manager_disks_hide_old_commits.py`.
