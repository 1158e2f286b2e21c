# If two members of a data group lose their directories while the third missed a failover, the group elects a primary but never serves again

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: rare fault
- Promise: O15, P5
- Expected: the third member holds the data, the others copy it, and the group serves (docs/operations.md, Failures). No commit was made while it was down.
- Got: status shows a primary and two standbys, but 30 s later every statement still waits.
- Cause: the members learn the term only from each other (src/replication/raft.cc:188), so the new primary's term is below the one that the manager
has registered. src/manager/manager_state.cc:115 ignores its registration, src/datanode/coordinator_link.cc:89 refuses the coordinators, and
src/datanode/primary.cc:99 sees the higher registered_term in each heartbeat reply without acting on it.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a primary whose heartbeat reply names a higher term, or another member for its own term, steps down and raises its term, so the next primary can register.
The group then serves only if [it has every committed write](../replication/group_with_old_disks_serves_partial_commits.md).
`LostStateTest.DataGroupThatHasLostOnlyATermServes` covers the equal term.

Test: `tests/regressions/replication/term_goes_back_after_two_lost_disks.py`.
