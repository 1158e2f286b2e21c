# While the link between two of three hosts is down, one restart of a standby on the third host stops its group, although all nodes run

Found by the model-run tests of the area `history`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: rare fault
- Promise: P5, G8
- Expected: writes resume within 10 s of the standby's start: it reaches both peers, so the group has a connected majority.
- Got: no write commits in the 25 s after the start. The group has no primary, and the restarted member stays "recovering".
- Cause: the primary steps down while its only reachable standby is down, and has the longest log. src/replication/raft_election.cc:88
requires two votes of recovered members or all three, the restarted member recovers only from a primary, and
src/routing/routing_network.cc:34 never forwards the third member's vote.
- Repeats: 4 of 4 runs; control 0 of 2.

Fix: a restarted member has heard from both peers before it votes. If the third member was recovered then, its log held whatever the two had committed together.
A vote for a log that is at least as current therefore counts as that of a recovered member, and nothing has to be forwarded.
`ReplicatedLogTest.ElectsAPrimaryWithARestartedMemberThatAloneReachesBothPeers` covers the progress, and `RaftRandomTest` the safety.

Test: `tests/regressions/replication/restart_under_partial_partition_stops_group.py`.
