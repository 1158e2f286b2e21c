"""A row that one transaction writes both before and after its table leaves a stream is sent with the later change, so a subscriber loses a row that was deleted only from a detached partition.

Severity: wrong
Trigger: rare use
Promise: R1, R3
Expected: only the update, as from PostgreSQL 15.
Got: the deletion that follows DETACH PARTITION.
Cause: a data node logs one net change for each key, which has the RowChange::catalog_index of its first write.
Control: the transaction deletes another row.
"""

import feed_support
import support

SCHEMA = """
    CREATE TABLE entries (id int PRIMARY KEY, value int) PARTITION BY RANGE (id);
    CREATE TABLE old_entries PARTITION OF entries FOR VALUES FROM (0) TO (10);
    INSERT INTO entries VALUES (1, 0), (2, 0);
    CREATE PUBLICATION feed FOR TABLE entries WITH (publish_via_partition_root)"""


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA)
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[0])
        for statement in ["BEGIN", "UPDATE entries SET value = 5 WHERE id = 1", "ALTER TABLE entries DETACH PARTITION old_entries",
                          f"DELETE FROM old_entries WHERE id = {2 if is_control else 1}", "COMMIT"]:
            connection.execute(statement)
        actual, expected = consumer.read_committed_changes(connection), [("U", "entries", {"N": ("1", "5")})]
        return [] if actual == expected else [f"got {actual}, expected {expected}"]


support.run_reproduction(reproduce)
