# A partial partition just after two pauses of 1.1 s of a data primary aborts open transactions, although two hosts could forward. Needs root

Found by the model-run tests of the area `partitions`. Line numbers are those of the tested commit.

- Severity: promise (a regression of a0fd759 and f9e8096)
- Trigger: ordinary faults
- Promise: G8 (docs/guarantees.md: "Its open transactions continue")
- Expected: the link moves to a forwarder within 1 s and the transaction commits, as without the pauses (the control), and as with 0dd6aaf.
- Got: the link times out after 3 s, and the transaction gets 40001. Two network outages of 0.6 s on the coordinator's host have the same effect as the pauses.
- Cause: RoutingNetwork::RecordLateAnswer (src/routing/routing_network.cc) takes the end of a pause for congestion of the whole host, and closes the
  connections to forwarders. AdmitProbeUnderCongestion then allows one connection per 5 s for all links of an event loop,
  which is longer than a link's timeout. (From reading. It showed only with the manager primary on the data primary's host.)
- Repeats: 3 of 3 runs; control 0 of 2; 0dd6aaf 0 of 2.

Fix: in spite of congestion, an established channel probes one more shared forwarder for each 0.5 s of its stall, and all of them after a refusal.
A new channel uses those connections, or waits until the congestion ends, for at most 8 s. Exempting it too made a rate-limited host collapse more often.

Test: `tests/regressions/links/short_pauses_disable_forwarding.py`.
