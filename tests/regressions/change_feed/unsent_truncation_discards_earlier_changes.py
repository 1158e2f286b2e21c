"""A transaction's changes of a table are omitted if it then truncates that table and the truncation is not sent, so a subscriber keeps deleted rows or lacks inserted ones.

Severity: loss
Trigger: plain use
Promise: R1, R3; change-feed.md: a truncation replaces the transaction's earlier changes of that table. Here nothing replaces them.
Expected: the changes, as PostgreSQL sends them. No truncation is sent for a partition under publish_via_partition_root, or without `truncate` in
  `publish`.
Got: a row that is moved out of a partition which is then truncated exists twice on the subscriber, and the insertions into a staging table that is
  then truncated never arrive.
Cause: ChangeDecoder::ApplyCatalogChange() (src/coordinator/session/replication/change_decoder.cc:130) omits the truncation, but LoadCatalog() has
  removed the old storage from `tables_` all the same, so DecodePart() skips its writes.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import feed_support
import support

SCHEMA = """
    CREATE TABLE entries (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (1) TO (2);
    CREATE TABLE entries_2 PARTITION OF entries FOR VALUES FROM (2) TO (3);
    CREATE TABLE events (id int PRIMARY KEY);
    INSERT INTO entries VALUES (1, 1);
    CREATE PUBLICATION entries FOR TABLE entries WITH (publish_via_partition_root);
    CREATE PUBLICATION events FOR TABLE events WITH (publish = 'insert, update, delete')"""
# The write, the table that is truncated afterwards, and the kinds of the expected changes.
CASES = [("UPDATE entries SET day = 2 WHERE day = 1", "entries_1", ["D", "I"]), ("INSERT INTO events VALUES (1)", "events", ["I"])]


def reproduce(is_control):
    violations = []
    with support.start_cluster(event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA)
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[1], publication_names="entries,events")
        for write, table_name, expected_kinds in CASES:
            statements = f"BEGIN; {write}; {'COMMIT; BEGIN; ' if is_control else ''}TRUNCATE {table_name}; COMMIT"
            connection.execute(statements)
            changes = consumer.read_committed_changes(connection)
            if [change[0] for change in changes] != expected_kinds:
                violations.append(f"the stream has {changes} for: {statements}; expected changes of the kinds {expected_kinds}")
    return violations


support.run_reproduction(reproduce)
