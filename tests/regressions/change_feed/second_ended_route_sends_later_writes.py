"""If a written table leaves two publications in separate statements, the second stream also sends the writes that follow, so its subscriber loses rows.

Severity: loss
Trigger: plain use
Promise: R1, R3; change-feed.md: only the changes that precede a table's removal from a stream are sent.
Expected: the changes that PostgreSQL 15 sends.
Got: also the deletions that follow DETACH PARTITION or ALTER PUBLICATION ... DROP TABLE.
Cause: RowChange::is_late is one bit, and DdlEditor::RecordEndedRoutes() gives all late writes to each route that ends after another one.
"""

import feed_support
import support

SCHEMA = """
    CREATE TABLE entries (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (1) TO (2);
    CREATE TABLE entries_2 PARTITION OF entries FOR VALUES FROM (2) TO (3);
    CREATE TABLE rates (id int PRIMARY KEY, rate int);
    INSERT INTO entries VALUES (1, 1), (2, 1);
    INSERT INTO rates VALUES (1, 1), (2, 2);
    CREATE PUBLICATION feed FOR TABLE entries, rates WITH (publish_via_partition_root);
    CREATE PUBLICATION other FOR TABLE entries_1, rates"""
# The statements of a transaction, of which the second is the trigger, and its changes.
CASES = [
    (["INSERT INTO entries VALUES (3, 2)", "ALTER PUBLICATION other DROP TABLE entries_1",
      "ALTER TABLE entries DETACH PARTITION entries_1", "DELETE FROM entries_1"], [("I", "entries", {"N": ("3", "2")})]),
    (["UPDATE rates SET rate = 5 WHERE id = 1", "ALTER PUBLICATION other DROP TABLE rates",
      "ALTER PUBLICATION feed DROP TABLE rates", "DELETE FROM rates WHERE id = 2"], [("U", "rates", {"N": ("1", "5")})]),
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA)
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[0])
        for statements, expected in CASES:
            if is_control:
                statements = statements[:1] + statements[2:]
            for statement in ["BEGIN", *statements, "COMMIT"]:
                connection.execute(statement)
            actual = consumer.read_committed_changes(connection)
            if actual != expected:
                violations.append(f"{'; '.join(statements)}: got {actual}, expected {expected}")
    return violations


support.run_reproduction(reproduce)
