# `cluster start NAME` on a host that is not the member's starts a second copy of it and exits with 0; one partition then gives the group two primaries, and acknowledged commits are lost

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: operator action
- Promise: P1, G1, O3 (`start` is for "one node of this machine")
- Expected: the command or the node refuses, or the peers accept only one process as that member. Every acknowledged row remains.
- Got: data-0-0 and the copy are both primary, and data-0-0 acknowledges 20 rows. When the partition ends, data-0-0 and the real data-0-1, which
alone hold those rows, stop. After a restart of the three configured hosts the group does not serve.
- Cause: src/cli/cluster_commands.cc:183 and src/cli/node_process.cc:215 never compare the node's `host` with this machine, and with host
names `listen_host` is 0.0.0.0, so the bind succeeds. src/replication/peer_link.cc:23 lets each new link replace the previous one, so both
copies recover and vote: the group has four voters and a quorum of two. `up --host` and the systemd unit have the same mistake.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: each process has a random incarnation, which it states in the handshake. A node accepts a socket only from the incarnation that answers at the
peer's configured address, and connects to that address when it meets a new one. The copy is therefore refused however it was started. `cluster start`
also fails, and ends its process, if another process answers for the node. Comparing `host` with the machine's addresses was rejected, because it
fails behind NAT and passes on a cloned machine. The cost is one more connection and two round trips per pair of processes. The script also starts the
copy as systemd does.

Test: `tests/regressions/commands/member_on_wrong_host_loses_commits.py`.
