"""On hosts with 250 Mbit/s links, an INSERT of one row of 30 MiB deposes two primaries in a row, fails, and aborts the group's other transactions. Needs root.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: L4, L14
Expected: the row is within the limit of 32 MiB, so it commits after about 2 s, without an election.
Got: two elections; the INSERT and an unrelated open transaction fail with 40001.
Cause: a log entry is one message (src/replication/raft_primary.cc:137), and heartbeats queue behind it. Contact is recorded only for a complete message
(src/replication/raft_standby.cc:13-15, raft_primary.cc:75,167), so both sides time out after 1.4 s while bytes are arriving.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

import storage_support
import support


def reproduce(is_control):
    with storage_support.start_cluster_on_hosts("250mbit") as cluster:
        connection = support.connect(cluster.urls[0], options="-c statement_timeout=30000")
        bystander = support.connect(cluster.urls[0], autocommit=False)
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        bystander.execute("INSERT INTO documents VALUES (0, '')")
        row_count = 30 if is_control else 1  # The control sends the same bytes as rows of 1 MiB.
        violations = []
        for client, query in [(connection, f"INSERT INTO documents SELECT generate_series(1, {row_count}), repeat('x', {(30 << 20) // row_count})"),
                              (bystander, "COMMIT")]:
            try:
                client.execute(query)
            except psycopg.Error as error:
                violations.append(f"{query[:21]} failed with {error.sqlstate}: {error}")
        return violations + [line for name in storage_support.DATA_MEMBERS for line in storage_support.find_log_lines(cluster, name, "no longer the primary")]


support.run_reproduction(reproduce)
