# A throttled standby of group 0 delays the transactions of group 1, and makes that group's healthy primary hand over. Needs root

Found by the model-run tests of the area `links`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: ordinary fault
- Promise: G6 (docs/guarantees.md: "A transaction that needs only healthy groups is not delayed by another group's failure")
- Expected: after at most the documented 0.7 s, the links use the host's second relay, and the open transaction on group 1 commits.
- Got: 5 to 7 updates of group 1 take 0.4 to 0.7 s, its primary hands over, and the open transaction fails with 40001.
- Cause: the standby is the first node of its host, so its relay carries all links of that host. One acknowledgement in 0.5 s counts as progress
(src/routing/channel.cc:74-77), and a channel that has left returns as soon as one probe is answered, however late (:111, :194-200).
The primary's replication takes the same route, so it hands over because of its slow round trips.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: after 0.3 s without an acknowledgement, a channel probes the other relays, and moves if they answer within the same tick. It returns to a relay only
if that also answers a second probe, within 0.3 s. A return therefore takes up to 0.1 s longer. A relay whose pauses are shorter than 0.3 s is still used.
`RoutingTest.LinkAvoidsAThrottledRelay` covers four periods.

Test: `tests/regressions/links/throttled_relay_slows_other_groups.py`.
