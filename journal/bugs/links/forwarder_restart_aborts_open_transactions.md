# While a coordinator has no IP route to a primary's host, a rolling restart of standbys aborts its open transactions. Needs root

Found by the model-run tests of the area `links`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: operator action
- Promise: G8 (docs/guarantees.md: "Its open transactions continue, unless a filter resets their connections"), L24
- Expected: the link moves to one of the other forwarders, and COMMIT succeeds. The primary and the coordinator run throughout.
- Got: the transaction survives the loss of the IP route (the control), but gets 40001 once the standby that forwards its link restarts.
- Cause: after a reset, a forwarded channel probes only the direct route (src/routing/channel.cc:128, 168-172), which it had left as broken.
The immediate failure of that probe counts as a crash of the peer, and closes the link (:137). The acceptor does the same (:126).
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: the same as for `links/reset_filter_aborts_open_transactions`: a refused direct probe no longer closes a channel before the forwarders have
been probed.

Test: `tests/regressions/links/forwarder_restart_aborts_open_transactions.py`.
