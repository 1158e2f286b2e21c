"""A transaction's writes are omitted while its own DDL has unpublished their table, or before it publishes a table that it has created.

Severity: wrong
Trigger: rare use
Promise: R3; change-feed.md: a transaction has its changes "under the table definitions and publications at its commit".
Expected: those changes, or 0A000 if the transaction has made them undecodable and leaves the table published.
Got: 3f5e11b6 committed each transaction, and the stream lacked the changes.
Cause: a write was logged for the feed only if its table was published at that statement.
"""

import design_support
import feed_support
import support

SCHEMA = """
    DROP TABLE IF EXISTS entries, rates, new_rates;
    CREATE TABLE rates (id int PRIMARY KEY, rate int);
    CREATE TABLE entries (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE TABLE other_entries PARTITION OF entries DEFAULT;
    INSERT INTO entries VALUES (1, 1);
    INSERT INTO rates VALUES (1, 1);
    ALTER PUBLICATION feed SET TABLE entries, rates"""
UNPUBLISH = "ALTER PUBLICATION feed DROP TABLE rates"
PUBLISH = "ALTER PUBLICATION feed ADD TABLE rates"
UPDATE = "UPDATE rates SET rate = 2"
REWRITE = "ALTER TABLE rates ALTER rate TYPE text"
DROP_KEY = "ALTER TABLE rates REPLICA IDENTITY NOTHING"
CREATE = "CREATE TABLE new_rates (id int); INSERT INTO new_rates VALUES (1)"
# The statements, and the kinds of their changes or their SQLSTATE.
CASES = [
    (["ALTER TABLE entries DETACH PARTITION other_entries", "CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (1) TO (2)",
      "WITH moved AS (DELETE FROM other_entries RETURNING *) INSERT INTO entries SELECT * FROM moved",
      "ALTER TABLE entries ATTACH PARTITION other_entries DEFAULT"], "DI"),
    (["CREATE TABLE entries_2 (LIKE entries INCLUDING ALL)", "INSERT INTO entries_2 VALUES (1, 2)",
      "ALTER TABLE entries ATTACH PARTITION entries_2 FOR VALUES FROM (2) TO (3)"], "I"),
    ([CREATE, "ALTER PUBLICATION feed ADD TABLE new_rates"], "I"),
    ([CREATE, "ALTER TABLE new_rates ADD PRIMARY KEY (id)", "ALTER PUBLICATION feed ADD TABLE new_rates"], "I"),
    ([CREATE], ""),
    ([UNPUBLISH, UPDATE, PUBLISH], "U"),
    ([UNPUBLISH, REWRITE, UPDATE, PUBLISH], "U"),
    ([UNPUBLISH, UPDATE, REWRITE], ""),
    ([UNPUBLISH, UPDATE, "SAVEPOINT s", REWRITE, "ROLLBACK TO s", PUBLISH], "U"),
    ([UNPUBLISH, UPDATE, REWRITE, "TRUNCATE rates", PUBLISH], "T"),
    ([UNPUBLISH, UPDATE, REWRITE, PUBLISH], "0A000"),
    ([UNPUBLISH, DROP_KEY, UPDATE, PUBLISH], "0A000"),
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE PUBLICATION feed WITH (publish_via_partition_root)")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[1])
        for statements, expected in [([UPDATE], "U")] if is_control else CASES:
            connection.execute(SCHEMA)
            consumer.read_committed_changes(connection)
            sql_state = design_support.run_statements(connection, ["BEGIN", *statements, "COMMIT"])
            actual = (sql_state or "") + "".join(kind for kind, _, _ in consumer.read_committed_changes(connection))
            if actual != expected:
                violations.append(f"{'; '.join(statements)}: got {actual!r}, expected {expected!r}")
    return violations


support.run_reproduction(reproduce)
