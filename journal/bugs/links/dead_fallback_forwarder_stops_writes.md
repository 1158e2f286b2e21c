# Under a partial partition, writes stop for over 10 s if the first two nodes of the only third host are down. Needs root

Found by the model-run tests of the area `relays`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary faults. One manager standby and one data standby on the same host are killed, and its third node keeps running.
  The coordinators' host then loses its paths to the other two hosts. With --control, only the manager standby is killed.
- Promise: G8, P5
- Expected: each group has a connected majority and a third host reaches both sides, so every coordinator writes within 10 s.
- Got: some coordinators commit nothing for 10 to 36 s, and their manager sessions expire.
- Cause: forwarded routes use only the first two nodes of a third host. RoutingNetwork::AdmitFallbackRoutes() (src/routing/routing_network.cc)
  tries one random node of that host per 5 s, even if it refuses the connection at once, and can draw the same dead node again.
- Repeats: 4 of 4 runs; control 0 of 2; 7fa759d 0 of 5.

Fix: the next search replaces a fallback forwarder that has refused by the next node of its host. In two of three intervals the first choice is also none of the host's
first two nodes, which the other forwarded routes cover, so two paused relays cost at most one interval.

Test: `tests/regressions/links/dead_fallback_forwarder_stops_writes.py`.
