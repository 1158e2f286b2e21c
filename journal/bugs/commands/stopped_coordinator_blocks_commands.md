# While one of two coordinators is down, `cluster wait` and `cluster rebalance` time out, although the cluster serves SQL

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: ordinary fault
- Promise: O4, O9
- Expected: `wait` "returns when the cluster serves SQL", and `rebalance`, which needs no coordinator, runs.
- Got: both exit with 1 after their timeout: "coordinator-1 is down and not ready". Step 4 of "Replace a member" and a rolling restart use them.
- Cause: src/cluster/launcher.cc:109 requires every coordinator to reach all groups; src/cli/cluster_commands.cc:239 waits for the same.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `wait` and `rebalance` ignore a coordinator that is down while another one serves. `wait --all` still needs every node, because a rolling restart
must not proceed without the restarted coordinator.

Test: `tests/regressions/commands/stopped_coordinator_blocks_commands.py`.
