# After the round trip between hosts has risen to 100 ms, links lose most of their throughput, and an UPDATE of 3 MB stalls its group. Needs root

Found by the model-run tests of the area `partitions`. Line numbers are those of the tested commit.

- Severity: promise (a regression of a0fd759)
- Trigger: ordinary fault (a longer network path, without loss or a bandwidth limit)
- Promise: P5
- Expected: the UPDATE takes a few seconds, as with 0dd6aaf, and as on links that were opened with that round trip (the control).
- Got: it takes over 20 s. Meanwhile each other commit of the group takes 4 to 6 s instead of 0.5 s, and over 10 s with a round trip of 140 ms. Scans slow down alike.
- Cause: Channel::HandleSegment (src/routing/channel.cc) measures the base round trip only in the handshake. WindowSizer (src/routing/window_sizer.h) therefore keeps
  a history of 0.1 to 0.2 s, within which few bytes are both sent and acknowledged. It takes the delay for congestion, and keeps the window near 1 KiB.
- Repeats: 3 of 3 runs; control 0 of 2; 0dd6aaf 0 of 2.

Fix: the history covers twice the shortest round trip of the last 1 to 2 s. A standing queue raises that minimum too, so a saturated link has more route
changes than with a fixed history. `RoutingTest.WindowAdaptsToALongerRoundTrip` covers 60 to 400 ms.

Test: `tests/regressions/links/longer_round_trip_collapses_window.py`.
