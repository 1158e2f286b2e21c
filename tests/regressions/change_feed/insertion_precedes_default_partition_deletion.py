"""If a transaction moves a row from the default partition to a new one and then detaches that, the stream has the insertion before the deletion of the same key.

Severity: wrong
Trigger: rare use
Promise: R1, R3
Expected: the deletion, then the insertion, as from PostgreSQL 15.
Got: the opposite order, so a subscriber gets a duplicate key, or loses the row if it applies insertions as upserts.
Cause: AssignRounds() (src/coordinator/session/replication/stream_routes.cc) sends the changes of a table that has left before those of all
    remaining tables. But a remaining default partition can have had the same key earlier.
Control: the new partition stays attached.
"""

import feed_support
import support

SCHEMA = """
    CREATE TABLE entries (id int PRIMARY KEY, value int) PARTITION BY RANGE (id);
    CREATE TABLE other_entries PARTITION OF entries DEFAULT;
    INSERT INTO entries VALUES (1, 0);
    CREATE PUBLICATION feed FOR TABLE entries WITH (publish_via_partition_root)"""


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA)
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[0])
        for statement in ["BEGIN", "DELETE FROM entries WHERE id = 1", "CREATE TABLE old_entries PARTITION OF entries FOR VALUES FROM (0) TO (10)",
                          "INSERT INTO entries VALUES (1, 5)", "SELECT 1" if is_control else "ALTER TABLE entries DETACH PARTITION old_entries", "COMMIT"]:
            connection.execute(statement)
        actual = consumer.read_committed_changes(connection)
        expected = [("D", "entries", {"K": ("1", None)}), ("I", "entries", {"N": ("1", "5")})]
        return [] if actual == expected else [f"got {actual}, expected {expected}"]


support.run_reproduction(reproduce)
