"""A publication applies from its statement on, so a subscriber has the same rows as one of PostgreSQL.

Severity: wrong
Trigger: rare use
Promise: R3; change-feed.md: "A publication applies from its statement on".
Expected: a copy of each table, taken at that statement, plus the stream equals the table. The stream has no row that was deleted before it.
  A subscriber equals a subscriber of PostgreSQL, both before and after it has copied the newly published table.
Got: a feed that applies the publications at the commit sends the deleted rows, and changes that the copy already has.
Cause: the manual promised that rule, which PostgreSQL does not have.
Control: each transaction publishes its table first.
"""

import feed_support
import operations_support
import support

SCHEMA = """
    CREATE TABLE rates (id int PRIMARY KEY, amount int);
    CREATE TABLE entries (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE TABLE other_entries PARTITION OF entries DEFAULT;
    CREATE TABLE markers (id int PRIMARY KEY)"""
SETUP = """
    INSERT INTO rates VALUES (1, 0), (2, 0), (3, 0), (4, 0), (666, 0);
    INSERT INTO entries VALUES (1, 1), (2, 2);
    CREATE PUBLICATION feed FOR TABLE entries, markers WITH (publish_via_partition_root)"""
EARLIER_WRITES = """
    DELETE FROM rates WHERE id IN (666, 4); INSERT INTO rates VALUES (5, 0), (6, 0), (7, 0);
    UPDATE rates SET amount = 1 WHERE id IN (1, 2, 3)"""
# They update, delete and reinsert rows that the earlier writes have inserted, updated or deleted.
LATER_WRITES = """
    UPDATE rates SET amount = amount + 10 WHERE id IN (1, 5); DELETE FROM rates WHERE id IN (2, 6);
    INSERT INTO rates VALUES (4, 20), (8, 20)"""
SPLIT_DEFAULT_PARTITION = """
    ALTER TABLE entries DETACH PARTITION other_entries;
    CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (1) TO (2);
    WITH moved AS (DELETE FROM other_entries WHERE day = 1 RETURNING *) INSERT INTO entries SELECT * FROM moved;
    ALTER TABLE entries ATTACH PARTITION other_entries DEFAULT"""


def read_rows(connection, table_name):
    return sorted(tuple(map(str, row)) for row in connection.execute(f"TABLE {table_name}"))


def publish_rates(connection, is_control):
    """Returns the rows of the table at the statement that publishes it."""
    with connection.transaction():
        if not is_control:
            connection.execute(EARLIER_WRITES)
        connection.execute("ALTER PUBLICATION feed ADD TABLE rates")
        copied_rows = read_rows(connection, "rates")
        connection.execute(LATER_WRITES.replace("(4, 20), ", "") if is_control else LATER_WRITES)
    return copied_rows


def apply_changes(copied_rows, changes):
    """Returns the resulting rows, or a description of the first change that does not fit. The first column is unique."""
    rows = {row[0]: row for row in copied_rows}
    for change in changes:
        kind, _, tuples = change
        key = next(iter(tuples.values()))[0]
        if (rows.pop(key, None) is None) != (kind == "I"):
            return f"{change} does not fit"
        if kind != "D":
            rows[tuples["N"][0]] = tuples["N"]
    return sorted(rows.values())


def check_stream(url, is_control):
    connection = support.connect(url)
    connection.execute(f"{SCHEMA}; {SETUP}")
    connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    consumer = feed_support.Consumer(url)
    copies = {"entries": read_rows(connection, "entries"), "rates": publish_rates(connection, is_control)}
    connection.execute(SPLIT_DEFAULT_PARTITION)
    changes = consumer.read_committed_changes(connection)
    violations = [f"the stream has a row that was deleted before the publication: {change}" for change in changes if "666" in str(change)]
    if (kinds := [kind for kind, table_name, _ in changes if table_name == "entries"]) != ["D", "I"]:
        violations.append(f"the split of the default partition has sent {kinds}, expected a deletion and an insertion")
    for table_name, copied_rows in copies.items():
        actual = apply_changes(copied_rows, [change for change in changes if change[1] == table_name])
        if actual != (expected := read_rows(connection, table_name)):
            violations.append(f"the copy of {table_name} plus the stream is {actual}, expected {expected}; the stream has {changes}")
    return violations


def record_subscriber_rows(publisher_url, is_control):
    """Returns the subscriber's rows before and after it has copied the newly published table."""
    with feed_support.start_subscriber() as subscriber, support.connect(publisher_url) as publisher:
        publisher.execute(f"{SCHEMA}; {SETUP}")
        subscriber.connection.execute(SCHEMA)
        assert (error := subscriber.create_subscription(publisher_url)) is None, error
        publish_rates(publisher, is_control)
        publisher.execute("INSERT INTO markers VALUES (1)")
        assert (error := subscriber.find_difference(publisher, "TABLE markers", timeout_s=30)) is None, error
        rows_before_copy = read_rows(subscriber.connection, "rates")
        subscriber.connection.execute("ALTER SUBSCRIPTION feed REFRESH PUBLICATION")
        publisher.execute("UPDATE rates SET amount = amount + 100 WHERE id > 4")
        difference = subscriber.find_difference(publisher, "TABLE rates ORDER BY id", timeout_s=30)
        return rows_before_copy, read_rows(subscriber.connection, "rates"), difference


def reproduce(is_control):
    with (support.start_cluster(event_loop_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 198, "-c wal_level=logical") as postgresql_url):
        expected = record_subscriber_rows(postgresql_url, is_control)
        actual = record_subscriber_rows(cluster.urls[0], is_control)
    with support.start_cluster(event_loop_count=1) as cluster:
        violations = check_stream(cluster.urls[0], is_control)
    return violations + ([] if actual == expected else [f"the subscriber has {actual}, and that of PostgreSQL {expected}"])


support.run_reproduction(reproduce)
