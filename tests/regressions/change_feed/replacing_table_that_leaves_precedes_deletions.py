"""The feed sends a new table's rows before the deletions of the table that it replaces, if it joins a publication and then leaves the stream.

Severity: wrong
Trigger: rare use
Promise: R3; src/changelog, 5: "Each prefix of a transaction's changes keeps every unique key".
Expected: the deletion of the old row, and then the insertion of the new row with the same key.
Got: the insertion first, which violates a subscriber's primary key.
Cause: the parts of a table with a join marker were deferred only under its final route.
Control: the new table stays in the stream.
"""

import feed_support
import support

SCHEMA = """
    DROP TABLE IF EXISTS exports, staging;
    CREATE TABLE exports (id int PRIMARY KEY, name text) PARTITION BY RANGE (id);
    CREATE TABLE other_exports PARTITION OF exports DEFAULT;
    ALTER PUBLICATION feed ADD TABLE exports;
    INSERT INTO exports VALUES (1, 'old')"""
CREATE = "CREATE TABLE staging (id int PRIMARY KEY, name text); INSERT INTO staging VALUES (1, 'new')"
RENAME = "ALTER PUBLICATION feed ADD TABLE staging; DELETE FROM exports; DROP TABLE exports; ALTER TABLE staging RENAME TO exports"
ATTACH = "DELETE FROM exports; ALTER TABLE exports ATTACH PARTITION staging FOR VALUES FROM (0) TO (10)"
# The statements that replace the old row, and the statement that ends the new table's route.
CASES = [
    (RENAME, "ALTER PUBLICATION feed DROP TABLE exports"),
    (RENAME, "DROP TABLE exports"),
    (ATTACH, "ALTER TABLE exports DETACH PARTITION staging"),
    (ATTACH, "DROP TABLE staging"),
]
EXPECTED_CHANGES = [("D", "exports", {"K": ("1", None)}), ("I", "exports", {"N": ("1", "new")})]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE PUBLICATION feed WITH (publish_via_partition_root)")
        connection.execute("CREATE PUBLICATION internal FOR ALL TABLES")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[0])
        for replacement, route_end in CASES:
            connection.execute(SCHEMA)
            consumer.read_committed_changes(connection)
            statements = "; ".join([CREATE, replacement] + ([] if is_control else [route_end]))
            connection.execute(statements)
            changes = consumer.read_committed_changes(connection)
            if changes != EXPECTED_CHANGES:
                violations.append(f"{statements}: the stream has {changes}, expected {EXPECTED_CHANGES}")
    return violations


support.run_reproduction(reproduce)
