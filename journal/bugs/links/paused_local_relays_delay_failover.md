# If both relays of a coordinator's host are paused with the primaries, its writes resume much later than the failover. Needs root

Found by the model-run tests of the area `replay`. Line numbers are those of the tested commit.

- Severity: hang (regression since 7fa759d)
- Trigger: rare fault. One host is paused for 7 s. Then one member of each group and another coordinator are paused, among them both
  relays of the tested coordinator's host. With --control, one of these relays keeps running.
- Promise: P5
- Expected: writes resume within 3 s, as at 7fa759d. The script allows 5 s, and the promise 10 s.
- Got: an event loop commits nothing for 5.5 to 11.6 s. Under random load and similar pauses, 13.7 and 14.3 s.
- Cause: only direct and fallback routes remain. RoutingNetwork::AdmitFallbackRoutes() keeps a paused forwarder for 5 s and can draw it again,
  and connects to none for a manager link, which is abandoned after 0.25 s. A paused peer consumes the one direct probe per 2 s.
- Repeats: 18 of 18 runs, 4 of them over 10 s; control 0 of 2; 7fa759d 0 of 5.

A log of each loop's trunks and refused probes confirmed this. The first guess, that the host counted as congested after its pause, was wrong: in two traced runs,
congestion refused no direct probe of the last loop to recover. Lifting some limits while the local relays are silent had given 4.1 to 9.9 s.

Fix: the limits protect a host whose network has failed or is congested, so they remain for that case. A search now pings the relays of its own host.
If none answers, or if a shared route delivers without congestion, it replaces a fallback forwarder after 0.45 s of silence, and a new channel's first search may connect to one.
That gave 2.8 to 4.0 s. A connected fallback forwarder then also serves the nodes of its own host, which gave 1.8 to 2.8 s in 15 runs.
With the clients on another host, so that the paused relays are those of the destination, the delay was 4.5 s in one run before, and 1.7 to 3.2 s in five after.

A first version pinged with each new circuit. That changed the packets of healthy clusters too, and seed 9 of `HealthyClusterHasNoDeadlockFailoverOrExpiry`, alone among 1,500,
had a handover for slow round trips. A healthy cluster now sends no ping unless a probe takes 0.1 s.

Cost: while a channel is stalled under those conditions, its loop tries two connections a second to each of up to three silent hosts.

Test: `tests/regressions/links/paused_local_relays_delay_failover.py`, `RoutingTest.LinkSkipsAPausedFallbackForwarder`.
