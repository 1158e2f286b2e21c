"""The feed sends the deleted rows of a new table that joins its publication later in the transaction, if another publication had the table at the deletion.

Severity: wrong
Trigger: rare use
Promise: R3; change-feed.md: "A publication applies from its statement on".
Expected: no change has the value 'secret', the other publication has all its changes, and each stream leads to the table's final rows.
Got: also an insertion and a deletion of each deleted row.
Cause: the other publication needs that transient row, and its log record did not say which publications had the table.
Control: the transaction deletes no row.
"""

import feed_support
import support

SCHEMA = """
    DROP TABLE IF EXISTS exports, staging;
    DROP PUBLICATION IF EXISTS third;
    CREATE TABLE exports (id int PRIMARY KEY, name text) PARTITION BY RANGE (id);
    CREATE TABLE other_exports PARTITION OF exports DEFAULT;
    ALTER PUBLICATION feed ADD TABLE exports;
    INSERT INTO exports VALUES (1, 'old')"""
CREATE = "CREATE TABLE staging (id int PRIMARY KEY, name text); INSERT INTO staging VALUES (1, 'public'), (2, 'secret')"
SPILL = "INSERT INTO staging SELECT id, 'secret' || repeat('x', 500) FROM generate_series(10, 10009) AS id"
DELETE = "DELETE FROM staging WHERE id > 1"
OVERWRITE = "UPDATE staging SET name = 'public' WHERE id > 1"
PUBLISH = "ALTER PUBLICATION feed ADD TABLE staging"
UNPUBLISH = "ALTER PUBLICATION feed DROP TABLE staging"
SPLIT = "CREATE PUBLICATION third FOR TABLE staging"
# The statements, and the number of changes in the publications `feed` and `internal`.
CASES = [
    ([CREATE, DELETE, PUBLISH], 1, 3),
    ([CREATE, OVERWRITE, PUBLISH, "UPDATE staging SET name = 'later' WHERE id = 1", DELETE], 4, 4),
    ([CREATE, DELETE, PUBLISH, "INSERT INTO staging VALUES (2, 'event')", DELETE], 3, 5),
    ([CREATE, SPILL, DELETE, PUBLISH], 1, 20003),
    ([CREATE, SPLIT, DELETE, PUBLISH], 1, 3),
    ([CREATE, SPLIT, OVERWRITE, PUBLISH, DELETE], 3, 4),
    ([CREATE, SPILL, SPLIT, OVERWRITE, PUBLISH], 10002, 20003),
    ([CREATE, SPILL, SPLIT, DELETE, "DROP PUBLICATION third", "INSERT INTO staging VALUES (20, 'public')", PUBLISH], 2, 20004),
    ([CREATE, DELETE, PUBLISH, UNPUBLISH, "INSERT INTO staging VALUES (3, 'secret')", DELETE, PUBLISH], 1, 5),
    ([CREATE, DELETE, "SAVEPOINT joining", PUBLISH, "ROLLBACK TO joining", "INSERT INTO staging VALUES (3, 'secret')", DELETE, PUBLISH], 1, 5),
    # The new table takes the name or the keys of rows that are deleted after it has joined.
    ([CREATE, DELETE, PUBLISH, "DELETE FROM exports", "DROP TABLE exports", "ALTER TABLE staging RENAME TO exports"], 2, 4),
    ([CREATE, DELETE, PUBLISH, "DELETE FROM exports", "ALTER TABLE exports ATTACH PARTITION staging FOR VALUES FROM (0) TO (10)"], 2, 4),
    ([CREATE, DELETE, "DELETE FROM exports", "ALTER TABLE exports ATTACH PARTITION staging FOR VALUES FROM (0) TO (10)"], 2, 4),
]


def apply_changes(rows, changes):
    """Updates `rows`, which maps a table name and an ID to the column `name`. Returns the first change that does not apply, or None."""
    for change in changes:
        kind, table, tuples = change
        key = table, int(tuples["K" if kind == "D" else "N"][0])
        if (key in rows) == (kind == "I"):
            return change
        if kind == "D":
            del rows[key]
        else:
            rows[key] = tuples["N"][1]
    return None


def read_rows(connection):
    tables = connection.execute("SELECT tablename FROM pg_publication_tables WHERE pubname = 'feed'").fetchall()
    return {(table, row_id): name for (table,) in tables for row_id, name in connection.execute(f"TABLE {table}").fetchall()}


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        consumers = {}
        for name, members in ("feed", ""), ("internal", "FOR ALL TABLES"):
            connection.execute(f"CREATE PUBLICATION {name} {members} WITH (publish_via_partition_root)")
            connection.execute(f"SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')")
            consumers[name] = feed_support.Consumer(cluster.urls[0], name, name)
        for statements, *expected_counts in [([CREATE, OVERWRITE, PUBLISH], 2, 2)] if is_control else CASES:
            connection.execute(SCHEMA)
            for consumer in consumers.values():
                consumer.read_committed_changes(connection)
            with connection.transaction():
                for statement in statements:
                    connection.execute(statement)
            for (name, consumer), expected_count in zip(consumers.items(), expected_counts):
                changes = consumer.read_committed_changes(connection)
                rows = {("exports", 1): "old"}
                failed_change = apply_changes(rows, changes)
                if len(changes) != expected_count or rows != read_rows(connection) or failed_change or (name == "feed" and "secret" in str(changes)):
                    violations.append(f"{'; '.join(statements)}: {name} has {len(changes)} changes, expected {expected_count}; "
                                      f"failed change: {failed_change}; the stream starts with {str(changes)[:300]}")
    return violations


support.run_reproduction(reproduce)
