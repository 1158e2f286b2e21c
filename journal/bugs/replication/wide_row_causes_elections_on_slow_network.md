# On hosts with 250 Mbit/s links, an INSERT of one row of 30 MiB deposes two primaries in a row, fails, and aborts the group's other transactions. Needs root

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: L4, L14
- Expected: the row is within the limit of 32 MiB, so it commits after about 2 s, without an election.
- Got: two elections; the INSERT and an unrelated open transaction fail with 40001.
- Cause: a log entry is one message (src/replication/raft_primary.cc:137), and heartbeats queue behind it. Contact is recorded only for a complete message
(src/replication/raft_standby.cc:13-15, raft_primary.cc:75,167), so both sides time out after 1.4 s while bytes are arriving.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: members poll their links every 0.2 s, and progress within a large message counts as contact, on the primary and on a standby. The election
timeout is unchanged. The group's later commits still wait behind the entry.

Test: `tests/regressions/replication/wide_row_causes_elections_on_slow_network.py`.
