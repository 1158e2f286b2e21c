# After `encrypt_node_links = true` and a successful `cluster reload` on every host, rows still cross the network in plain text

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: security
- Trigger: operator action
- Promise: O6, S2
- Expected: soon after the reload, no row is readable in the packets between hosts.
- Got: 20 s after the reload, 60 packets for 20 INSERTs hold the inserted value.
- Cause: src/cli/network_loop.cc:12 reads the key only when it opens a connection, and src/cli/node_process.cc:180 closes none. The trunks between
hosts live until a node stops. The acceptor never requires encryption either: it follows the connector's flag.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: twice a second, a node closes the unencrypted sockets that it has connected, if its configuration requires encryption. Channels continue on new
trunks. An acceptor still follows the connector, because refusing it would split the cluster until the last host has reloaded.

Test: `tests/regressions/security/reload_leaves_links_unencrypted.py`.
