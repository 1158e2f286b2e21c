# A filter that resets the connections between two of three hosts aborts open transactions, although the third host reaches both

Found by the model-run tests of the area `history`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: ordinary fault
- Promise: G8 (docs/guarantees.md said "Its open transactions continue" until ef56808 added an exception for this case)
- Expected: the open transaction commits through the third host, as it does when the filter drops the packets (the control).
- Got: COMMIT fails with 40001 "lost the transaction's state on group 0", while the group keeps its primary.
- Cause: src/routing/channel.cc:137 closes an established channel (generation_ > 0) as soon as its direct probe is refused,
and never probes the forwarded routes. The data node and the coordinator then discard the link's transactions.
- Repeats: 4 of 4 runs; control 0 of 2.

Fix: after a refused direct probe, both ends of a channel probe the forwarders, and close it only when those are refused too, or after 0.3 s. Only a
failed attempt suppresses the next ones. A link learns of a crash a few round trips later, or 0.3 s later if a forwarder is silent; replication links
are not delayed.

Test: `tests/regressions/links/reset_filter_aborts_open_transactions.py`.
