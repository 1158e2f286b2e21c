"""The feed sends a table's rows before the deletions of the table that it replaces, if a change of another publication has split the transaction.

Severity: wrong
Trigger: rare use
Promise: R3; src/changelog, 5: "Each prefix of a transaction's changes keeps every unique key".
Expected: the deletion of the old row, and then the insertion of the new row with the same key.
Got: the insertion first, which violates a subscriber's primary key.
Cause: the writes before the split were in the first part, but had the table's later name.
Control: no publication changes.
"""

import feed_support
import support

SCHEMA = """
    DROP TABLE IF EXISTS exports, staging;
    CREATE TABLE exports (id int PRIMARY KEY, name text) PARTITION BY RANGE (id);
    CREATE TABLE other_exports PARTITION OF exports DEFAULT;
    INSERT INTO exports VALUES (1, 'old');
    CREATE TABLE staging (id int PRIMARY KEY, name text) {partitioning};
    ALTER PUBLICATION earlier ADD TABLE staging"""
PARTITIONING = "PARTITION BY RANGE (id); CREATE TABLE other_staging PARTITION OF staging DEFAULT"
JOIN = "ALTER PUBLICATION later ADD TABLE staging"
LEAVE = "ALTER PUBLICATION earlier DROP TABLE staging"
RENAME = "DROP TABLE exports; ALTER TABLE staging RENAME TO exports"
ATTACH = "ALTER TABLE exports ATTACH PARTITION staging FOR VALUES FROM (0) TO (10)"
# The partitioning of `staging`, the statement that splits the transaction, and those that replace the old row.
CASES = [
    ("", JOIN, RENAME),
    ("", JOIN, ATTACH),
    ("", JOIN, f"{RENAME}; DROP TABLE exports"),
    (PARTITIONING, JOIN, RENAME),
    ("", LEAVE, RENAME),
    ("", LEAVE, ATTACH),
]
EXPECTED_CHANGES = [("D", "exports", {"K": ("1", None)}), ("I", "exports", {"N": ("1", "new")})]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE PUBLICATION feed FOR ALL TABLES WITH (publish_via_partition_root)")
        connection.execute("CREATE PUBLICATION earlier; CREATE PUBLICATION later")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[0])
        for partitioning, split, replacement in CASES:
            connection.execute(SCHEMA.format(partitioning=partitioning))
            consumer.read_committed_changes(connection)
            statements = f"INSERT INTO staging VALUES (1, 'new'); {'' if is_control else split}; DELETE FROM exports; {replacement}"
            connection.execute(statements)
            changes = consumer.read_committed_changes(connection)
            if changes != EXPECTED_CHANGES:
                violations.append(f"{statements}: the stream has {changes}, expected {EXPECTED_CHANGES}")
    return violations


support.run_reproduction(reproduce)
