# If an fsync takes 0.4 s on the members' disks, a group that loses its primary never elects another, although the old primary served on the same disks

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault
- Promise: P5
- Expected: writes resume within 10 s; one election needs 4 fsyncs, or 1.6 s.
- Got: a write takes 0.9 s before the kill. 30 s after it there is no primary, and the term has reached 14.
- Cause: the candidate and then the voter replace log/state, with two fsyncs each, before their messages leave (src/replication/replicated_log.cc:205-221).
src/replication/raft_election.cc:36 gives the campaign a fixed 1.4 s, which includes all four. The candidate then starts a new pre-vote, and
raft_election.cc:73 discards the vote that arrives later. There is no backoff. The manager group uses the same code.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: votes and pre-votes are counted separately, and a vote for the current term still counts during the next pre-vote. A longer timeout would only move the
limit. `SlowDiskTest.ElectsAPrimaryAtAnyFlushTime` covers flushes of up to 3 s.

Test: `tests/regressions/replication/slow_fsync_prevents_every_election.py`.
