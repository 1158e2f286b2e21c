# A cluster whose host names have only IPv6 addresses does not start. Needs root

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: operator action
- Promise: O2
- Expected: a node listens on its host's address, so `cluster status` reaches it.
- Got: the node runs, but is reported as down, because it listens only on IPv4.
- Cause: src/cli/cluster_commands.cc:38 writes listen_host = "0.0.0.0" for all host names.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `init` writes `::`, which listens on IPv4 too, and on IPv4 alone if the kernel has no IPv6 (that case has no test). Existing files keep
`0.0.0.0`. The scripts with IPv4 host names cover the other family.

Test: `tests/regressions/links/ipv6_host_names_are_unreachable.py`.
