"""The changes of a detached partition or a dropped table can be sent after those of its replacement, so a subscriber keeps a deleted row or an old value.

Severity: wrong
Trigger: plain use
Promise: R1, R3: a subscriber only passes through states that the cluster had.
Expected: the subscriber's final rows equal the publisher's, as with PostgreSQL 15.
Got: the earlier change of the same key arrives last.
Cause: ChangeDecoder orders a commit's changes by their kind and storage key, also between an ended route and a later one with the same target name.
"""

import feed_support
import support

SCHEMA = """
    CREATE TABLE entries (id int PRIMARY KEY, value int) PARTITION BY RANGE (id);
    CREATE TABLE old_entries PARTITION OF entries FOR VALUES FROM (0) TO (10);
    CREATE TABLE new_entries (id int PRIMARY KEY, value int);
    INSERT INTO new_entries VALUES (1, 0), (2, 0);
    CREATE PUBLICATION feed FOR TABLE entries WITH (publish_via_partition_root)"""
REPLACEMENT = ["ALTER TABLE entries DETACH PARTITION old_entries", "ALTER TABLE entries ATTACH PARTITION new_entries FOR VALUES FROM (0) TO (10)"]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA)
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[0])
        for statement in ["BEGIN", "INSERT INTO entries VALUES (1, 0), (2, 0)", *([] if is_control else REPLACEMENT),
                          "DELETE FROM entries WHERE id = 1", "UPDATE entries SET value = 6 WHERE id = 2", "COMMIT"]:
            connection.execute(statement)
        rows = {}
        for kind, _, tuples in consumer.read_committed_changes(connection):
            if kind == "D":
                rows.pop(tuples["K"][0], None)
            else:
                rows[tuples["N"][0]] = tuples["N"][1]
        return [] if rows == {"2": "6"} else [f"the subscriber has {rows}, expected {{'2': '6'}}"]


support.run_reproduction(reproduce)
