# Under a partial partition with short outages, a coordinator does not reach a group's new primary for over 10 s. Needs root

Found by the model-run tests of the area `forwarders`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary faults. One of three coordinators receives nothing from one data host, and every 4 s loses all node packets for 1.1 s.
  A second group's primary then moves to that data host. With --control, there are no outages.
- Promise: G8, P5
- Expected: writes resume within 10 s, through the third host that carries the coordinator's other links to that host.
- Got: some event loops commit nothing for 12 to 18 s.
- Cause: each late answer marks the host as congested for up to 8 s. A new channel then may probe no shared forwarder (exempt_count is 0 in
  Channel::ProbeSharedForwarders(), and HasRemoteTrunk() is false for a local relay). The input of the established forwarded channels keeps
  RoutingNetwork::AreSharedRoutesSlow() true, so AdmitFallbackRoutes() returns nothing (47e08472). Only the partitioned routes are probed.
- Repeats: 3 of 4 runs; control 0 of 2; 7fa759d 0 of 2.

Fix: a search always probes the forwarded route on which another channel reaches the same host. That needs no new connection.

Test: `tests/regressions/links/late_answers_block_new_forwarded_link.py`.
