# After a network outage of 0.7 s, the coordinators of a host with a packet rate limit stop committing, and do not recover. Needs root

Found by the model-run tests of the area `links`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault
- Promise: P5, G8
- Expected: the load needs about 280 of the 400 packets/s that the host may receive, so writes resume within 10 s of the outage.
- Got: no commit for 27 to 45 of the 45 s. In one traced run the host opens 250 connections/s and is sent 3,500 packets/s; its manager
sessions expire, clients get 08007 and 57P03, and primaries hand over 20 times. 12 groups with 800 packets/s did recover.
- Cause: each stalled channel probes the direct route and all forwarders every 0.5 s, with new random forwarders, no backoff and no limit per
loop (src/routing/channel.cc:148-181). Each probe opens a TLS trunk, whose handshake and heartbeats displace the packets of the working trunks.
- Repeats: 3 of 3 runs (2 of 3 with 500 packets/s); control 0 of 2.

Fix: all channels of a loop share three forwarders for 2 s, and the other probes of a search may open 12 connections per loop, then two a second. If
many channels stall together and few hosts can forward, finding one can take longer. `RoutingTest.StalledChannelsOpenFewConnections` counts the
connections without depending on timing.

Still open: with this fix, one run on a loaded machine had no commit for 21 s, and 22 session expiries. That cause is unknown.

Test: `tests/regressions/links_route_search_stops_rate_limited_host.py`.
