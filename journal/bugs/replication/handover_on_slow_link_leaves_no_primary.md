# A primary that leaves a host with a slow uplink steps down long before its successor is elected. Needs root

Found by the model-run tests of the area `accounting`.

- Severity: promise
- Trigger: rare fault. Under transfers, the uplink of one of three hosts falls to 100 kbit/s.
- Promise: P5, O10
- Expected: writes resume within 10 s, because two members of each group and the client's
  coordinator are healthy. With --control, the uplink drops all packets, and they resume within 3 s.
- Got: no commit for 10.1 to 17.4 s. The primaries step down after about 5 s, and their groups then have none for up to 11.6 s.
- Cause: from reading. Raft::AttemptTransfer() (src/replication/raft_primary.cc) steps down once the last entry and
  the CampaignRequest are queued on the link, not once they have arrived. The appends ahead of that
  request keep arriving, and each restarts the standbys' election timeout (HandleAppendRequest()),
  although their sender can no longer commit them. So the group has no primary until the queue is empty.
- Repeats: 6 of 6 runs on 5a984fe; control 0 of 1; 45c4b11 1 of 1. At 200 kbit/s, 1 of 2 runs.

A message trace showed that the handover is incidental. Appends arrive 3 to 6 s late, mostly less than 1.4 s apart, and so also prevent an election
after a primary has stepped down without a handover.

Fix: a standby tracks how much the transit time of appends has recently grown (`Raft::UpdateAppendDelay()`). From 1.4 s on, an append neither restarts its election timeout nor
makes it refuse pre-votes. It still stores and acknowledges the entries. The rules for votes, commits and the third copy are unchanged, as are the messages.
The first two runs had outages of 3.4 and 4.1 s.

Cost, from reading: congestion that delays small appends to both standbys by over 1.4 s causes an election, even if all hosts have it. So can a series of pauses of the primary
of about 1 s each, because its clock stops. A delay that grows by less than 1 s in 8 s, or behind appends of 30 KB/s or more, is not detected.

Test: `tests/regressions/replication/handover_on_slow_link_leaves_no_primary.py`, and `DelayedAppendTest` in `tests/unit/replication/raft_test.cc`.
