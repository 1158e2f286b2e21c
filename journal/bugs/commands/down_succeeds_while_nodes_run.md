# `cluster down` exits with 0 while the nodes of this machine keep running, if `data_directory` was edited first

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: operator action
- Promise: O3, O4
- Expected: `down` stops every node of this machine, or exits with an error, as `stop` does.
- Got: after an edit of `data_directory` (the first step of moving the data to another disk), `down` exits with 0 and all 7 nodes run and accept
writes. An operator who then copies the directories copies those of running nodes.
- Cause: src/cluster/launcher.cc:35 finds processes only through node.lock and skips a node whose file cannot be opened (also with EACCES).
src/cli/cluster_commands.cc:180 lacks the CheckIsDown of line 193, although `status` shows the PIDs. `reload` skips the same nodes.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `down` and `reload` also look for each node's Unix-domain socket, and fail with its process ID if the node answers but does not hold the lock of
the configured directory.

Test: `tests/regressions/commands/down_succeeds_while_nodes_run.py`.
