# If the network between a client and its coordinator fails at COMMIT, the outcome stays unknown, and the rows locked, for about 60 s

Found by the model-run tests of the area `history`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault
- Promise: P5, G14
- Expected: the client follows docs/guarantees.md (it fetches the ID, sets tcp_user_timeout, and asks another coordinator), so
pg_xact_status gives 'committed' or 'aborted' within 30 s of the lost connection.
- Got: 'in progress' for about 55 s after the client's error. A write to the same row through another coordinator waits meanwhile.
- Cause: the coordinator still reaches the manager, so only TCP keepalive ends the session, after 60 s (src/net/tcp_stream.cc:36).
docs/guarantees.md mentions those 60 s for idle lock holders, but says that the 30 s apply whenever the client knows the ID.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: TCP keepalive, and the check of unacknowledged output, end such a connection after 25 s. The cost: a client's network outage
of 25 to 60 s now ends its sessions.

Test: `tests/regressions/transactions/unknown_outcome_unsettled_for_60_s.py`.
