# On hosts with 100 Mbit/s links, the commit of one DDL statement of 8 MB stops the writes of all coordinators. Needs root

Found by the model-run tests of the area `links`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: P5, L4, L14, B6
- Expected: the statement is below the limit of 16 MiB, and all its transfers take about 5 s. Other writes resume within 10 s.
- Got: 11 manager elections in 60 s, and no INSERT through the other coordinator commits for 16 to 20 s. With 4 MB and 4 coordinators, 08007 after 15 s.
- Cause: the reply timeout is 1 s, and 0.25 to 2 s on a new connection, whatever the size (src/rpc/primary_link.cc:12-14, 55-57). After each
timeout the proxy sends the batch again (manager_proxy.cc:304-310), and the manager appends every copy to its log, also one that it has
already proposed or applied (src/manager/manager_primary.cc:136). The copies saturate its link, and cause the next timeouts and elections.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: the proxy no longer times out while its batch is in transit or waits for the log, so it sends no copies. A batch that is resent after a real
failure is still logged again.

Test: `tests/regressions/manager/large_ddl_commit_stops_cluster.py`.
