# When a filter resets the connections to seven of nine hosts, open transactions abort, although two hosts reach both sides. Needs root

Found by the model-run tests of the area `forwarders`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: rare fault. No node fails. With --control, the filter drops the packets instead.
- Promise: G8 (docs/guarantees.md: "Its open transactions continue")
- Expected: the links move to a forwarder on one of the two hosts, and the transactions commit.
- Got: 40001 "lost the transaction's state on group N".
- Cause: after a refusal, Channel::HandleProbeFailure() (src/routing/channel.cc) probes only three shared forwarders, three fallback forwarders,
  and the few that AdmitProbe() admits. It closes the channel when those are refused too, and does not try the remaining hosts.
- Repeats: 4 of 4 runs (22 of 40 transactions); control 0 of 4; 7fa759d 4 of 4 (13 of 40 transactions).

Fix: after an immediate refusal of its direct probe, each end of an established channel probes one route through every third host. The route runs along the second
relays if the channel used those, and otherwise along the first. So a usable host can still be missed if that one of its relays is down too.

Cost: a crash is also a refusal, so it causes one probe per channel and host. With 18 hosts, 16 groups and 32 event loops, killing a coordinator, one primary or 15 primaries
stopped a client's writes for 0.06 to 0.11 s before the change, and 0.06 to 0.10 s after it (three alternating runs each). More hosts were not measured.
While any third host is silent, a link learns of a crash after the refusal timeout of 0.3 s. Before, that host had to be among those probed.

Test: `tests/regressions/links/resets_from_most_hosts_abort_transactions.py`.
