# A data primary whose host loses full-sized packets keeps its role, and its group stops. Needs root

Found by the model-run tests of the area `isolation`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: rare fault
- Promise: P5, G4
- Expected: a standby takes over and writes resume within 10 s, as when the host loses all packets (the control).
- Got: no commit for 14 s, or for all 20 s of the fault. In the other runs a standby took over after 1.5 s and 8 s.
- Cause: probes and heartbeats are small, so they pass on each new connection, which
  then stalls at its first large packet. The primary therefore counts as reachable.
- Repeats: 3 of 5 runs; control 0 of 1; 45c4b11 3 of 5.

Fix: the handshake of a TCP link between hosts includes a full-sized segment in each direction. No link opens over such a path, so
it is treated like one that loses all packets. It costs about one packet each way per connection. Hosts with mismatched MTUs now fail to connect at all.

The script's second query has a large result and a small log entry. Replication then keeps working, so no election hides the bug.

Test: `tests/regressions/links/mtu_black_hole_stops_group.py`.
