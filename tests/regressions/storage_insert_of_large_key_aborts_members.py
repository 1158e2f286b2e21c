"""One INSERT ... ON CONFLICT DO NOTHING with a primary key of just under 32 MiB aborts two members of a group, which then stays down.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L4, L14, P5
Expected: the row is skipped, or the statement fails with 54000. No node stops.
Got: the primary aborts with "payload.size() <= kMaxLogEntrySize", and the automatic retry aborts its successor.
Cause: the statement locks the key without writing it. src/datanode/transaction_table.cc:278-283 logs such a key twice, as a lock and as a lock marker,
so the entry exceeds 64 MiB at src/replication/replicated_log.cc:177. src/datanode/request_access.cc:169 allows 32 MiB for each key.
Repeats: 2 of 2 runs; control 0 of 2.
"""

import psycopg

import storage_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        storage_support.start_memory_watchdog(cluster)
        connection = support.connect(cluster.urls[0], options="-c statement_timeout=10000")
        connection.execute("CREATE TABLE documents (name text PRIMARY KEY, id int UNIQUE)")
        connection.execute("INSERT INTO documents VALUES ('a', 1)")
        key_size = (31 << 20) if is_control else (32 << 20) - 8
        try:
            connection.execute(f"INSERT INTO documents VALUES (repeat('x', {key_size}), 1) ON CONFLICT DO NOTHING")
        except psycopg.Error as error:
            print(f"the INSERT failed with {error.sqlstate}: {error}")
        return [f"{node['name']} stopped: {storage_support.find_log_lines(cluster, node['name'], 'level=error')}" for node in cluster.get_nodes(pid=None)]


support.run_reproduction(reproduce)
