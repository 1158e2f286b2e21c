"""The TRUNCATE of a published table is omitted if its transaction has created it, so a subscriber keeps the rows of the table that had its name.

Severity: wrong
Trigger: rare use
Promise: R1, R3
Expected: the truncation, then the insertion, as from PostgreSQL 15.
Got: only the insertion, whose key the subscriber already has.
Cause: AddIntermediateTable() and AddChangedTable() (src/coordinator/session/replication/stream_routes.cc) send a truncation only for a table
    whose ID is in the catalog before the commit, but a subscriber identifies a table by its name.
Control: the table is created and published in an earlier transaction.
"""

import feed_support
import support

CREATE_TABLE = "CREATE TABLE entries (id int PRIMARY KEY, value int)"


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(f"{CREATE_TABLE}; INSERT INTO entries VALUES (1, 0), (2, 0); CREATE PUBLICATION feed FOR TABLE entries")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[0])
        for statement in ["BEGIN", "DROP TABLE entries", CREATE_TABLE, "ALTER PUBLICATION feed ADD TABLE entries",
                          *(["COMMIT", "BEGIN"] if is_control else []), "TRUNCATE entries", "INSERT INTO entries VALUES (1, 5)", "COMMIT"]:
            connection.execute(statement)
        actual, expected = consumer.read_committed_changes(connection), [("T", "entries", {}), ("I", "entries", {"N": ("1", "5")})]
        return [] if actual == expected else [f"got {actual}, expected {expected}"]


support.run_reproduction(reproduce)
