"""A transaction's changes of a table are omitted if its DDL then removes that table, or its storage, from the stream.

Severity: loss
Trigger: plain use
Promise: R1, R3: each transaction arrives whole.
Expected: the changes that give a subscriber the rows that it has from PostgreSQL 15.
Got: 3f5e11b6 omitted them, so a row that was moved out of a partition before its DROP or DETACH existed twice on the subscriber.
Cause: the decoder knew only the catalog at the commit.
"""

import feed_support
import support

SCHEMA = """
    DROP PUBLICATION IF EXISTS other;
    DROP SCHEMA IF EXISTS staging CASCADE;
    DROP TABLE IF EXISTS entries, entries_1, entries_3, rates, events, scratch;
    CREATE SCHEMA staging;
    CREATE TYPE staging.color AS ENUM ('red');
    CREATE TABLE staging.colors (id int PRIMARY KEY, color staging.color);
    CREATE TABLE entries (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (1) TO (2);
    CREATE TABLE entries_2 PARTITION OF entries FOR VALUES FROM (2) TO (3);
    CREATE TABLE rates (id int PRIMARY KEY, rate int);
    CREATE TABLE events (id int PRIMARY KEY, value int);
    INSERT INTO entries VALUES (1, 1), (2, 1);
    INSERT INTO rates VALUES (1, 1), (2, 2);
    ALTER PUBLICATION feed SET TABLE entries, rates, staging.colors;
    ALTER PUBLICATION feed SET (publish = 'insert, update, delete, truncate');
    ALTER PUBLICATION outbox SET TABLE events"""
MOVE = "UPDATE entries SET day = 2 WHERE id = 1"
MOVED = ["D entries 1,1", "I entries 1,2"]
DETACH = "ALTER TABLE entries DETACH PARTITION entries_1"
UPDATE = "UPDATE rates SET rate = 5 WHERE id = 1"
UNPUBLISH = "ALTER PUBLICATION feed DROP TABLE rates"
PUBLISH = "ALTER PUBLICATION feed ADD TABLE rates"
# The statements of a transaction, and its changes in any order.
CASES = [
    ([MOVE, "DROP TABLE entries_1"], MOVED),
    ([MOVE, DETACH], MOVED),
    ([MOVE, DETACH, "DELETE FROM entries_1", "INSERT INTO entries_1 VALUES (7, 7)", "DELETE FROM entries_1 WHERE id = 7"], MOVED),
    ([MOVE, DETACH, "ALTER TABLE entries_1 ALTER day TYPE text"], MOVED),
    ([MOVE, DETACH, "ALTER PUBLICATION feed ADD TABLE entries_1", "DELETE FROM entries_1"], MOVED + ["D entries_1 2,1"]),
    ([MOVE, "DROP TABLE entries"], MOVED),
    ([MOVE, "SAVEPOINT s", "DROP TABLE entries_1", "ROLLBACK TO s", "DELETE FROM entries_1"], MOVED + ["D entries 2,1"]),
    ([DETACH, "DELETE FROM entries_1", "DROP TABLE entries_1"], []),
    ([MOVE, "TRUNCATE entries_1", "TRUNCATE entries"], ["T entries"]),
    ([MOVE, "DROP TABLE entries_1", "TRUNCATE entries"], ["T entries"]),
    ([MOVE, DETACH, "ALTER PUBLICATION feed ADD TABLE entries_1", "TRUNCATE entries"], ["T entries"]),
    (["TRUNCATE entries", "INSERT INTO entries VALUES (3, 1)", "TRUNCATE entries_1"], ["T entries", "I entries 3,1"]),
    (["CREATE TABLE entries_3 PARTITION OF entries FOR VALUES FROM (3) TO (4)", "INSERT INTO entries VALUES (3, 3)", "DROP TABLE entries_3"],
     ["I entries 3,3"]),
    ([MOVE, "DROP TABLE entries_1", "ALTER TABLE entries ADD amount int", "INSERT INTO entries VALUES (3, 2, 9)"],
     ["D entries 1,1", "I entries 1,2,None", "I entries 3,2,9"]),
    (["INSERT INTO events VALUES (1, 1)", "TRUNCATE events", "INSERT INTO events VALUES (2, 2)", "TRUNCATE events",
      "INSERT INTO events VALUES (3, 3)"], ["I events 1,1", "I events 2,2", "I events 3,3"]),
    (["ALTER TABLE events ALTER value TYPE text", "INSERT INTO events VALUES (1, 'a')", "TRUNCATE events"], ["I events 1,a"]),
    (["ALTER TABLE events ADD note text", "INSERT INTO events VALUES (1, 1, 'a')", "TRUNCATE events", "ALTER TABLE events DROP value"],
     ["I events 1,1,a"]),
    (["INSERT INTO events VALUES (1, 1)", "TRUNCATE events", "ALTER PUBLICATION outbox DROP TABLE events",
      "ALTER TABLE events ALTER value TYPE text"], ["I events 1,1"]),
    ([UPDATE, UNPUBLISH, "DELETE FROM rates WHERE id = 2"], ["U rates 1,5"]),
    (["CREATE PUBLICATION other FOR TABLE rates", UPDATE, UNPUBLISH, "DELETE FROM rates WHERE id = 2"], ["U rates 1,5"]),
    (["CREATE PUBLICATION other FOR TABLE rates", UPDATE, "DROP PUBLICATION other", "DELETE FROM rates WHERE id = 2", "DROP TABLE rates"],
     ["U rates 1,5", "D rates 2,None"]),
    ([UPDATE, UNPUBLISH, PUBLISH, "DELETE FROM rates WHERE id = 2", UNPUBLISH], ["U rates 1,5", "D rates 2,None"]),
    ([UPDATE, "ALTER PUBLICATION feed SET (publish = 'insert')", "UPDATE rates SET rate = 6 WHERE id = 2"], ["U rates 1,5"]),
    ([UPDATE, "TRUNCATE rates", "INSERT INTO rates VALUES (1, 7)", "DROP TABLE rates"], ["T rates", "I rates 1,7"]),
    (["TRUNCATE rates", UNPUBLISH], ["T rates"]),
    ([UPDATE, UNPUBLISH, "TRUNCATE rates"], ["U rates 1,5"]),
    ([UPDATE, UNPUBLISH, "TRUNCATE rates", PUBLISH], ["T rates"]),
    (["INSERT INTO staging.colors VALUES (1, 'red')", "DROP SCHEMA staging CASCADE"], ["I colors 1,red"]),
    (["CREATE TABLE scratch (id int)", "ALTER PUBLICATION feed ADD TABLE scratch", "INSERT INTO scratch VALUES (1)", "DROP TABLE scratch"],
     ["I scratch 1"]),
    # These insertions spill.
    (["INSERT INTO rates SELECT id, 0 FROM generate_series(3, 100000) id", UNPUBLISH,
      "INSERT INTO rates SELECT id, 0 FROM generate_series(100001, 200000) id"], [f"I rates {id},0" for id in range(3, 100001)]),
]


def format_change(kind, table_name, tuples):
    return " ".join([kind, table_name, *(",".join(map(str, values)) for values in tuples.values())])


def reproduce(is_control):
    violations = []
    with support.start_cluster(event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE PUBLICATION feed WITH (publish_via_partition_root); CREATE PUBLICATION outbox WITH (publish = 'insert')")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[1], publication_names="feed,outbox")
        for level in ("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"):
            for statements, expected in [([MOVE], MOVED)] if is_control else CASES:
                connection.execute(SCHEMA)
                consumer.read_committed_changes(connection)
                for statement in [f"BEGIN ISOLATION LEVEL {level}", *statements, "COMMIT"]:
                    connection.execute(statement)
                actual = [format_change(*change) for change in consumer.read_committed_changes(connection)]
                if sorted(actual) != sorted(expected):
                    violations.append(f"{level}: {'; '.join(statements)}: got {actual[:9]}, expected {expected[:9]}")
    return violations


support.run_reproduction(reproduce)
