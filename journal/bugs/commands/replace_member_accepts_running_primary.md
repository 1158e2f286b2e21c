# With the firewall that the installation guide prescribes, `replace-member` on a data host replaces a member that is running and is its group's primary

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: operator action
- Promise: O13
- Expected: "It refuses while the old node answers", and the node does answer on its `port`, which is open between the hosts.
- Got: the command exits with 0 and rewrites cluster.toml.
- Cause: src/cli/cluster_commands.cc:106 asks only `metrics_port`, and takes a timeout for a stopped node. docs/operations.md opens that port to coordinator
hosts and operators only, and does not say where to run the command. `stop` and `remove-coordinator` use the same check.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: if `metrics_port` gives no answer, the commands try a handshake on `port`. For a lost machine that takes up to 2.5 s more.

Test: `tests/regressions/commands/replace_member_accepts_running_primary.py`.
