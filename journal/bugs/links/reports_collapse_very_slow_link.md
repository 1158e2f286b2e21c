# Reports over a coordinator's link of 3 Mbit/s fail, and can cost it its session and locks. Needs root

Found by the model-run tests of the area `forwarders`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use, with under 30 KB/s for each pair of an event loop and a group
- Promise: L14, P5, G25
- Expected: the reports finish at the link's rate.
- Got: 40001. At 4 Mbit/s, in links/reports_on_slow_link_lose_connections, that happens in some runs on an overloaded machine.
- Cause: the full queue delays packets by about kSlowTickLimit (src/routing/channel.cc), so channels change their routes and resend their
  windows. The queue overflows, and a trunk stalls for over 2 s and closes.
- Repeats: 3 of 3 runs.

Fix: none yet.

Test: `tests/regressions/links/reports_collapse_very_slow_link.py`.
