"""On hosts with 100 Mbit/s links, a DDL statement of 15 MB deposes the manager's primary. Needs root.

Severity: promise
Trigger: plain use
Promise: L4, L14
Expected: the definition is within the limit of 16 MiB, so it commits without an election.
Got: 11 manager elections in 15 s, and 08007.
Cause: the manager's log entry is one message, and heartbeats queue behind it. Only a complete message counts as contact.
Repeats: 1 of 1 runs.
"""

import psycopg

import storage_support
import support


def reproduce(is_control):
    with storage_support.start_cluster_on_hosts("10gbit" if is_control else "100mbit") as cluster:
        connection = support.connect(cluster.urls[0], options="-c statement_timeout=30000")
        bystander = support.connect(cluster.urls[0], autocommit=False)
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY)")
        bystander.execute("INSERT INTO entries VALUES (0)")
        violations = []
        for client, query in [(connection, f"CREATE VIEW documents AS SELECT '{'x' * 15_000_000}' AS body"), (bystander, "COMMIT")]:
            try:
                client.execute(query)
            except psycopg.Error as error:
                violations.append(f"{query[:21]} failed with {error.sqlstate}: {error}")
        names = [*storage_support.DATA_MEMBERS, "manager-0", "manager-1", "manager-2"]
        return violations + [line for name in names for line in storage_support.find_log_lines(cluster, name, "no longer the primary")]


support.run_reproduction(reproduce)
