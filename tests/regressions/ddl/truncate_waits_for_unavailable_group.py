"""TRUNCATE in a transaction block waits for an unavailable group, and meanwhile blocks the table's writers on healthy groups.

Severity: long wait (a regression of "Only lock an empty table without indexes in TRUNCATE")
Trigger: an unavailable group
Promise: G6; docs/locks.md lists TRUNCATE among the statements that read no rows
Expected: the transaction commits at once, as on 7fa759d and for a table with an index (the control).
Got: it waits for the group with its ACCESS EXCLUSIVE lock.
Cause: IsRedundantTruncate() (src/sql/ddl/ddl.cc) scans all groups until it finds a row.
Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 0 of 1.
"""

import signal

import support
from commit_support import list_group_ids, run_query_string, start_query_string


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        connection, writer = (support.connect(cluster.urls[0]) for _ in range(2))
        connection.execute(f"CREATE TABLE staging (id int {'PRIMARY KEY' if is_control else ''}) DISTRIBUTE BY HASH (id)")
        connection.execute("INSERT INTO staging SELECT generate_series(1, 40)")
        available_id = list_group_ids(connection, "staging", 0)[0]
        unavailable_id = list_group_ids(connection, "staging", 1)[0]
        connection.execute(f"DELETE FROM staging WHERE id <> {unavailable_id}; SET statement_timeout = '6s'")
        writer.execute("SET statement_timeout = '4s'")
        stopped_nodes = cluster.get_nodes(group=1)
        for node in stopped_nodes:
            cluster.send_signal(node, signal.SIGSTOP)
        future = start_query_string(connection, "BEGIN; TRUNCATE staging; COMMIT")
        responses = {"INSERT": run_query_string(writer, f"INSERT INTO staging VALUES ({available_id})"), "TRUNCATE": future.result()}
        violations = [f"{name} failed with {response.sqlstate}" for name, response in responses.items() if response.sqlstate]
        for node in stopped_nodes:
            cluster.send_signal(node, signal.SIGCONT)
        if support.fetch_value(support.connect(cluster.urls[0]), f"SELECT count(*) FROM staging WHERE id = {unavailable_id}"):
            violations.append("the row of the unavailable group remains after TRUNCATE")
        return violations


support.run_reproduction(reproduce)
