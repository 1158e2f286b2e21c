# Under a partial partition in which one of nine hosts reaches the coordinators, their writes stop for over 10 s. Needs root

Found by the model-run tests of the area `relays`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault. No node fails. With --control, five of the nine hosts reach the coordinators.
- Promise: G8, P5
- Expected: each group has a connected majority and a third host reaches both sides, so every coordinator writes within 10 s.
- Got: some coordinators commit nothing for over 10 s.
- Cause: a forwarded route now starts at a local relay, so TrunkPool::HasRemoteTrunk() is false for it, and each probe counts against the limit of
  two connections a second (RoutingNetwork::AdmitProbe(), src/routing/routing_network.cc). The members' unreachable hosts come first and exhaust it.
  That leaves the three shared hosts, which are drawn every 2 s without regard to earlier failures.
- Repeats: 4 of 5 runs; control 0 of 2; 7fa759d 0 of 5.

Fix: the three shared hosts rotate through all hosts in order, with each search if the route starts at a local relay. A channel also probes the host that forwards another channel of its loop.

Test: `tests/regressions/links/search_misses_only_third_host.py`.
