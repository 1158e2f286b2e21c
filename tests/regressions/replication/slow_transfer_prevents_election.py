"""If only the primary's host has a slow or lossy network, one large write leaves its group without a primary for over 20 s. Needs root.

Severity: promise (a regression of 7e3210f)
Trigger: ordinary fault
Promise: P5, G4, O10
Expected: a healthy standby takes over, and writes resume within 10 s. With 0dd6aaf they resume after 1.6 s.
Got: at 1 Mbit/s, or with 25% packet loss, the primary steps down after 1.4 s, but no standby campaigns, and no write commits.
  At 4 Mbit/s it stays the primary, and the group's writes stop for 16 s.
  With 20,000 rows of 200 bytes instead, the slow member wins election after election (6 terms in 22 s); with 25% loss, writes stopped for 17 s.
Cause: Raft::HandleTransferProgress (src/replication/raft.cc) postpones a standby's election, and makes it refuse pre-votes, whenever any byte of a
  partial message has arrived. There is no minimum rate or time limit, and the bytes of a primary that has stepped down count too.
  PrimaryPlacement gets no probe replies meanwhile, so it causes no handover either.
Repeats: 3 of 3 runs; control 0 of 2; 0dd6aaf 0 of 2.
"""

import links_support
import storage_support
import support

MAX_OUTAGE_S = 10


def reproduce(is_control):
    hosts = links_support.HOSTS
    with links_support.start_multi_host_cluster(1, hosts[3:4], manager_hosts=hosts[3:6], event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        connection.execute("INSERT INTO documents VALUES (1, 'x'), (2, 'x')")
        links_support.limit_bandwidth(cluster.get_host("data-0-0"), "1mbit")
        storage_support.start_statement(cluster.urls[0], f"UPDATE documents SET body = repeat(body, {1 if is_control else 4_000_000}) WHERE id = 1")
        connection.execute("SELECT pg_sleep(0.5)")
        failure = links_support.execute_with_timeout(connection, "UPDATE documents SET body = 'y' WHERE id = 2", MAX_OUTAGE_S)
        return [f"an UPDATE of another row: {failure}"] if failure else []


support.run_reproduction(reproduce)
