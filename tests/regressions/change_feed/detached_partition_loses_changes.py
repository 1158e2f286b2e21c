"""Rows that a transaction writes through a parent never reach the feed if it then detaches their partition and rewrites it or drops its key.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare use
Promise: R1, R3; change-feed.md: a transaction has the net change of each row, or the rewrite or the change of identity gives 0A000.
Expected: under FOR ALL TABLES, the stream has the transaction's change, or the DDL fails with 0A000, as it does for a write to the partition itself.
Got: the transaction commits, and the stream has nothing. The subscriber silently lacks the row, or keeps its old version.
Cause: src/sql/ddl/publications.cc:209, CheckPublishedWrites() looks for writes to the table and to its current parent, and DETACH PARTITION has
  cleared parent_id. The decoder then skips the writes, because their storage is gone or the table has no replica identity.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

import feed_support
import support

SCHEMA = """
    CREATE TABLE entries (id int, day int, amount int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (1) TO (2);
    CREATE TABLE entries_2 PARTITION OF entries FOR VALUES FROM (2) TO (3);
    CREATE TABLE entries_3 PARTITION OF entries FOR VALUES FROM (3) TO (4);
    CREATE TABLE archive (id int NOT NULL, day int NOT NULL, amount int) PARTITION BY RANGE (day) DISTRIBUTE BY HASH (day);
    INSERT INTO entries VALUES (1, 2, 10), (1, 3, 10);
    CREATE PUBLICATION feed FOR ALL TABLES"""
# The partition, the write, the kind of its change, and the DDL that follows DETACH PARTITION.
CASES = [
    ("entries_1", "INSERT INTO {} VALUES (1, 1, 10)", "I", "ALTER TABLE archive ATTACH PARTITION entries_1 FOR VALUES FROM (1) TO (2)"),
    ("entries_2", "DELETE FROM {} WHERE day = 2", "D", "ALTER TABLE entries_2 ALTER amount TYPE text"),
    ("entries_3", "UPDATE {} SET amount = 20 WHERE day = 3", "U", "ALTER TABLE entries_3 DROP CONSTRAINT entries_3_pkey"),
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA)
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[1])
        for partition, write, kind, ddl in CASES:
            statements = f"{write.format(partition if is_control else 'entries')}; ALTER TABLE entries DETACH PARTITION {partition}; {ddl}"
            try:
                connection.execute(statements)
            except psycopg.errors.FeatureNotSupported:
                continue
            changes = consumer.read_committed_changes(connection)
            if [change[:2] for change in changes] != [(kind, partition)]:
                violations.append(f"the stream has {changes} for: {statements}")
    return violations


support.run_reproduction(reproduce)
