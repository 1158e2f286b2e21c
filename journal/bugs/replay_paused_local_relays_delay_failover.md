# If both relays of a coordinator's host are paused with the primaries, its writes resume much later than the failover. Needs root

Found by the model-run tests of the area `replay`. Line numbers are those of the tested commit.

- Severity: hang (regression since 7fa759d)
- Trigger: rare fault. One host is paused for 7 s. Then one member of each group and another coordinator are paused, among them both
  relays of the tested coordinator's host. With --control, one of these relays keeps running.
- Promise: P5
- Expected: writes resume within 3 s, as at 7fa759d. The script allows 5 s, and the promise 10 s.
- Got: an event loop commits nothing for 5.5 to 11.6 s. Under random load and similar pauses, 13.7 and 14.3 s.
- Cause: not confirmed. Only direct and fallback routes remain, and RoutingNetwork::AdmitDirectProbe() admits one probe per 2 s for all
  peers, paused ones included. AdmitProbe() admits none to a host that counts as congested after the late answers of its pause.
- Repeats: 18 of 18 runs, 4 of them over 10 s; control 0 of 2; 7fa759d 0 of 5.

Fix: none yet.

Test: `tests/regressions/replay_paused_local_relays_delay_failover.py`.
