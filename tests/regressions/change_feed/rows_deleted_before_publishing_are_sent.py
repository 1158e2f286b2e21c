"""The feed sends rows that a transaction has deleted before it published their table, if the table is new or is in another publication.

Severity: wrong
Trigger: rare use
Promise: R3; change-feed.md: "A publication applies from its statement on".
Expected: no change has the value 'secret', as in PostgreSQL, and the other publication still has all its changes.
Got: an insertion and a deletion of each deleted row of a new table, and the old rows of an existing one.
Cause: those writes are logged for the feed, and a stream decoded them under the publications at the commit.
Control: the transactions write no such row.
"""

import feed_support
import support

SCHEMA = """
    DROP TABLE IF EXISTS users, exports;
    CREATE TABLE users (id int PRIMARY KEY, name text);
    ALTER TABLE users REPLICA IDENTITY FULL;
    INSERT INTO users VALUES (1, 'public'), (2, 'secret'), (3, 'secret');
    ALTER PUBLICATION internal ADD TABLE users"""
CREATE = "CREATE TABLE exports (id int PRIMARY KEY, name text); INSERT INTO exports TABLE users"
SPILL = "INSERT INTO exports SELECT id, 'secret' || repeat('x', 500) FROM generate_series(10, 20000) AS id"
DELETE = "DELETE FROM exports WHERE id > 1"
PUBLISH = "ALTER PUBLICATION feed ADD TABLE exports"
PUBLISH_USERS = "ALTER PUBLICATION feed ADD TABLE users"
# The statements, and the kinds of the changes in the publications `feed` and `internal`.
CASES = [
    ([CREATE, DELETE, PUBLISH], "I", ""),
    ([CREATE, SPILL, DELETE, PUBLISH], "I", ""),
    ([CREATE, SPILL, "UPDATE exports SET name = name", DELETE, "INSERT INTO exports VALUES (20, 'public')", PUBLISH], "II", ""),
    ([CREATE, "UPDATE exports SET id = -id, name = 'public' WHERE id > 1", PUBLISH], "III", ""),
    ([CREATE, DELETE, "INSERT INTO exports VALUES (4, 'event')", PUBLISH, "DELETE FROM exports WHERE id = 4"], "IDI", ""),
    (["DELETE FROM users WHERE id = 2", "UPDATE users SET name = 'public' WHERE id = 3", PUBLISH_USERS,
      "UPDATE users SET name = 'later' WHERE id = 3"], "U", "DUU"),
    (["INSERT INTO users VALUES (4, 'secret')", "DELETE FROM users WHERE id = 4", PUBLISH_USERS], "", "ID"),
    (["DELETE FROM users WHERE id > 1", PUBLISH_USERS, "INSERT INTO users VALUES (2, 'public')",
      "ALTER PUBLICATION feed DROP TABLE users"], "I", "DDI"),
    (["ALTER PUBLICATION internal DROP TABLE users", "DELETE FROM users WHERE id > 1", PUBLISH_USERS], "", ""),
    (["DELETE FROM users WHERE id > 1", "DROP PUBLICATION feed", "CREATE PUBLICATION feed FOR TABLE users"], "", "DD"),
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        consumers = []
        for name in "feed", "internal":
            connection.execute(f"CREATE PUBLICATION {name}")
            connection.execute(f"SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')")
            consumers.append(feed_support.Consumer(cluster.urls[0], name, name))
        for statements, *expected in [([PUBLISH_USERS, "DELETE FROM users WHERE id = 1"], "D", "D")] if is_control else CASES:
            connection.execute(SCHEMA)
            for consumer in consumers:
                consumer.read_committed_changes(connection)
            with connection.transaction():
                for statement in statements:
                    connection.execute(statement)
            streams = [consumer.read_committed_changes(connection) for consumer in consumers]
            actual = ["".join(kind for kind, _, _ in changes)[:20] for changes in streams]
            if actual != expected or "secret" in str(streams[0]):
                violations.append(f"{'; '.join(statements)}: got {actual}, expected {expected}; the stream starts with {str(streams[0])[:200]}")
    return violations


support.run_reproduction(reproduce)
