# If only the primary's host has a slow or lossy network, one large write leaves its group without a primary for over 20 s. Needs root

Found by the model-run tests of the area `partitions`. Line numbers are those of the tested commit.

- Severity: promise (a regression of 7e3210f)
- Trigger: ordinary fault
- Promise: P5, G4, O10
- Expected: a healthy standby takes over, and writes resume within 10 s. With 0dd6aaf they resume after 1.6 s.
- Got: at 1 Mbit/s, or with 25% packet loss, the primary steps down after 1.4 s, but no standby campaigns, and no write commits.
  At 4 Mbit/s it stays the primary, and the group's writes stop for 16 s.
  With 20,000 rows of 200 bytes instead, the slow member wins election after election (6 terms in 22 s); with 25% loss, writes stopped for 17 s.
- Cause: Raft::HandleTransferProgress (src/replication/raft.cc) postpones a standby's election, and makes it refuse pre-votes, whenever any byte of a
  partial message has arrived. There is no minimum rate or time limit, and the bytes of a primary that has stepped down count too.
  PrimaryPlacement gets no probe replies meanwhile, so it causes no handover either.
- Repeats: 3 of 3 runs; control 0 of 2; 0dd6aaf 0 of 2.

Fix: a standby counts a partial message as contact only at 256 KiB per poll, about 1 MB/s, and any member only until 4 s after the last complete
message. An entry that needs over 5 s therefore causes an election: a row of 30 MiB at 100 Mbit/s is near that limit.

Test: `tests/regressions/replication/slow_transfer_prevents_election.py`.
