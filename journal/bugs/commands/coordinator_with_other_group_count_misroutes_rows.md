# After tables for a further group were appended to cluster.toml, a new coordinator joins the cluster, misses existing rows and commits duplicate primary keys

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: operator action
- Promise: D10, G1, O7 (docs/configuration.md: the number of groups "cannot change")
- Expected: a command or the coordinator refuses the configuration, as nodes with an existing directory do.
- Got: `reload`, `add-coordinator` and `start` all exit with 0. The new coordinator finds no row for some existing keys, and an INSERT of such a key
commits, so the table has two rows with one primary key. The nodes of the further group need not run.
- Cause: only node.json records the group count (src/cluster/data_directory.cc:39), and a new or emptied coordinator directory takes it from the file.
Neither the link handshake nor the manager's session compares it, so src/cli/node_process.cc:208 maps buckets to groups with another divisor, and
data nodes store rows of buckets that they do not own.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: both sides of every handshake compare the number of groups. The node logs the two numbers and never becomes ready. It does not exit, because it
cannot tell which side is wrong.

Test: `tests/regressions/commands/coordinator_with_other_group_count_misroutes_rows.py`.
