# `cluster reload` exits with 0 although every node refuses the configuration and keeps the previous one

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: operator action
- Promise: O3, O6
- Expected: a nonzero exit status, with the reason on stderr.
- Got: "Sent SIGHUP to 7 nodes" and exit status 0. Only the nodes' logs say "the configuration was not reloaded", so every other change in the
file, such as the address of a replaced member, is ignored too.
- Cause: src/cli/cluster_commands.cc:224 and :113 send SIGHUP and do not ask for its result; /status does not report the loaded configuration.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `/status` reports the number of reloads and the last one's error. `reload` and the commands that rewrite the file wait for each local node's
result, and fail with its reason, or if it does not answer.

Test: `tests/regressions/commands/reload_succeeds_when_nodes_refuse.py`.
