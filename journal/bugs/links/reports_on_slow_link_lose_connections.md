# Without any fault, two reports that saturate their coordinator's network link fail, and can cost it its session and locks. Needs root

Found by the model-run tests of the area `links`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: L14, P5, G25, B4
- Expected: the reports read 12 MB over 10 Mbit/s in about 10 s, as they do from one group (the control), and idle sessions keep their locks.
- Got: from 12 groups, both fail with 40001 "lost the connection to the primary". In one run beside small writes, neither finished in 40 s, the
routes changed 683 times, the manager expired a session, and the holder of an advisory lock was disconnected. Two bulk INSERTs failed with
40001 too; at 50 Mbit/s they succeeded, but stopped the coordinator's other writes for up to 6 s.
- Cause: each channel may queue 256 KiB in a shared trunk, so all of them, the manager's too, wait over 0.5 s for an acknowledgement and count as
stalled (src/routing/channel.cc:74-77). Each then moves and resends its whole window (:206), while the old copy stays queued, and moves back
a second later. A slow channel never reaches the bulk threshold (:22). The queue grows with groups * event loops; here there are 24 channels.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: the first one made a window 8 KiB plus what was acknowledged in the last 0.1 to 0.2 s. But one acknowledgement covers a whole window however late it
is, so the windows still grew by 8 KiB per round trip. The queue overflowed, TCP backed off for seconds, and a run had 300 to 500 route changes. Some
of them chose a standby as the forwarder, which made the primary hand over.

Now only bytes that were both sent and acknowledged in that time count, and a channel whose acknowledgement is overdue has a base of 1 KiB for 10 s.
A run has 30 to 110 route changes. Either rule alone failed at 3 Mbit/s, and so did counting other channels' progress. A fixed period gave
almost no route changes, but [collapsed over a longer round trip](../links/longer_round_trip_collapses_window.md).

Cost: in those 10 s, a burst on an idle channel needs three more round trips.

The script repeats the reports at 4 Mbit/s. `RoutingTest.WindowShrinksAfterALateAcknowledgement` forces the cause.

Test: `tests/regressions/links/reports_on_slow_link_lose_connections.py`.
