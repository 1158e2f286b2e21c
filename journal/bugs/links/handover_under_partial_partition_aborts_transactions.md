# When packets between the coordinators' host and a data primary are dropped, open transactions abort, although other hosts reach both

Found by the model-run tests of the area `history`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: ordinary fault
- Promise: G8 (docs/guarantees.md: "Its open transactions continue, unless a filter resets their connections")
- Expected: no connection is reset and no node fails, so the open transaction commits through a third host.
- Got: COMMIT fails with 40001 "lost the transaction's state on group 0", because the group has changed its primary.
- Cause: src/coordinator/transaction/group_client.cc:64 reports a working link as unreachable if a standby forwards it. Once most
coordinators do, src/datanode/primary.cc:100 hands over at once, without waiting for the open transactions.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a coordinator reports a primary as unreachable only if it has no open link to it. A forwarded link keeps its extra hop until the
partition ends, or an operator runs `switchover`. In the script's second case only the standbys can forward; in the first, a manager sometimes does.

Test: `tests/regressions/links/handover_under_partial_partition_aborts_transactions.py`.
