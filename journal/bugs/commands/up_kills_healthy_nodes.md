# If one standby cannot start, `cluster up` kills every healthy node that it has started

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: ordinary fault
- Promise: G6, O4
- Expected: `up` reports the standby, the other nodes keep running, and the cluster serves SQL.
- Got: no node of the machine runs, after every further `up` too.
- Cause: src/cluster/launcher.cc:141 sends SIGKILL to all started nodes as soon as one has exited.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `up` waits for the other nodes, leaves them running, and fails with the log line of the node that has exited. It still stops all that it started
if a port is in use or another process answers for a node, which indicates another cluster or the wrong machine.

Test: `tests/regressions/commands/up_kills_healthy_nodes.py`.
