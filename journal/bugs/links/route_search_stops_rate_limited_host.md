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

Fix: the first one shared three forwarders among a loop's channels, and limited the other probes to 12 connections, then two a second. That was too little.
Packet counts showed a congestion collapse that sustained itself: 130 connections, 60 new ones per second, and 1,500 packets/s. Each trunk that timed
out made both ends of all its channels probe directly, outside the limit. Probes continued after their channel had recovered. And each lost packet started
another search.

Now a late answer marks the path to its host as congested for 3 to 8 s, in which searches open almost no connections. Recovery cancels the probes and
closes idle connections. A reset is checked through the relays before the direct route, and a search has two unanswered connections per host, besides the
shared forwarders. In a run that passes, the host has 15 connections after the outage, and commits at the full rate at once.

Cost: if a path fails while it counts as congested, only the shared forwarders are tried, one per 0.5 s. Allowing none, and no direct route for
replication, caused an election under `pause:data_host_relays`; `RoutingTest.LinkSurvivesBothRelaysJustAfterALateAnswer` covers that.

That passed only 7 of 16 runs. A packet trace by type of connection then showed what fills the link. Of 900 to 1,500 packets/s, about 200 belonged to the six
trunks between relays. The rest were handshakes, heartbeats and retransmissions of the connections that each event loop opened for itself: to random forwarders, from the
forwarders to the destinations, and for identity queries. An identity query that takes over a second uses a channel, whose search connected to further
random nodes, which started identity queries of their own. The script exits with 2 when `cluster wait` fails after 120 s, on overloaded CPUs.
On two busy cores, a start now takes 9 to 13 s of CPU time instead of 17 to 29 s. With half a core, less than the idle cluster uses, it still fails.

Now a forwarded route runs along the relays of all three hosts, and needs no connection of its own. That alone passed 6 of 8 runs: in one failure, the eight loops still opened 96 direct
trunks. So a loop's searches now open one direct trunk in 2 s. If both relays of a host fail, up to three fallback forwarders carry all channels of the loop, and it connects to each once in 5 s.

That passed 5 of 5 runs on an overloaded machine, whose slowness lowers the packet rate, but only 7 of 11 on a faster one: the fallback trunks alone sustained the congestion.
Congested relays still deliver something, and paused ones nothing. So a congested path gets no direct or fallback probe while its shared routes have delivered within 0.3 s,
or 1.3 s after repeated late answers. In 13 of 13 traced runs the rate then fell below the limit within about 5 s of an outage.

Cost: a forwarded link has two more hops within hosts. While both relays of a host are paused, a loop's links move from the forwarder to direct trunks at one per 2 s.
If they pause just after repeated congestion, links leave them after 1.5 s instead of 0.5 s. A fallback forwarder that is silent is replaced after up to 5 s.

The script has a second outage, of 3 s, because the first does not start the collapse in every run.

Test: `tests/regressions/links/route_search_stops_rate_limited_host.py`.
