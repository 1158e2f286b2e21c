"""Random transactions with DDL give a subscriber other rows than the stream of PostgreSQL 15 does.

Severity: wrong
Trigger: rare use
Promise: R1, R3
Expected: the same rows under each table name, and no duplicate key unless PostgreSQL's stream has one.
Got: the bugs of row_written_after_leaving_sends_net_change.py and created_and_dropped_table_is_omitted.py.
Cause: see those scripts. FEED_SEEDS=first-last runs other seeds. No table joins a publication after an unpublished write, which PostgreSQL omits.
Control: the transactions have no DDL.
"""

import collections
import os
import random

import psycopg

import feed_support
import operations_support
import support

COLUMNS = "(id int PRIMARY KEY, value int)"
UNIQUE_COLUMNS = "(id int PRIMARY KEY, value int UNIQUE)"
BOUNDS = {"low": "FOR VALUES FROM (0) TO (3)", "high": "FOR VALUES FROM (3) TO (6)", "rest": "DEFAULT"}
TABLE_NAMES = ["entries", "rates", *BOUNDS]
STREAMS = ["roots", "leaves", "everything"]
ALL_ACTIONS = "insert, update, delete, truncate"
SCHEMA = f"""
    DROP TABLE IF EXISTS {", ".join(TABLE_NAMES)};
    CREATE TABLE entries {COLUMNS} PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF entries {BOUNDS["low"]};
    CREATE TABLE rest PARTITION OF entries DEFAULT;
    CREATE TABLE rates {UNIQUE_COLUMNS};
    INSERT INTO entries VALUES (0, 0), (1, 1), (4, 4), (7, 7);
    INSERT INTO rates VALUES (0, 0), (1, 1), (4, 4), (7, 7);
    ALTER PUBLICATION roots SET TABLE entries, rates;
    ALTER PUBLICATION leaves SET TABLE entries, rates;
    ALTER PUBLICATION roots SET (publish = '{ALL_ACTIONS}');
    ALTER PUBLICATION leaves SET (publish = '{ALL_ACTIONS}')"""
INITIAL_ROWS = {"entries": (0, 1, 4, 7), "rates": (0, 1, 4, 7), "low": (0, 1), "rest": (4, 7)}


def generate_statement(generator, written_names, has_ddl):
    """written_names has each table that must not join a publication."""
    name, partition = generator.choice(TABLE_NAMES + ["entries", "rates"]), generator.choice(list(BOUNDS))
    publication, member = generator.choice(["roots", "leaves"]), generator.choice(["entries", "rates"])
    key, other_key, value = generator.randrange(8), generator.randrange(8), generator.randrange(10)
    if not has_ddl or generator.random() < 0.62:
        written_names.update([name, *BOUNDS] if name == "entries" else [name, "entries"] if name in BOUNDS else [name])
        return generator.choice([
            f"INSERT INTO {name} VALUES ({key}, {value})",
            f"INSERT INTO {name} VALUES ({key}, {value}) ON CONFLICT (id) DO UPDATE SET value = {value}",
            f"UPDATE {name} SET value = {value} WHERE id = {key}",
            f"UPDATE {name} SET value = value + 10 * {value + 1} + 100 WHERE id <= {key}",
            f"UPDATE {name} SET id = {other_key} WHERE id = {key}",
            f"DELETE FROM {name} WHERE id BETWEEN {key} AND {key + 2}",
            f"TRUNCATE {name}" if has_ddl else "SELECT 1"])
    statements = [f"ALTER TABLE entries DETACH PARTITION {partition}", f"DROP TABLE {generator.choice([*BOUNDS, 'rates'])}",
                  f"CREATE TABLE {partition} PARTITION OF entries {BOUNDS[partition]}", f"CREATE TABLE rates {UNIQUE_COLUMNS}",
                  f"CREATE TABLE IF NOT EXISTS rates {UNIQUE_COLUMNS}; DROP TABLE rates; CREATE TABLE rates {UNIQUE_COLUMNS};"
                  f" ALTER PUBLICATION {publication} ADD TABLE rates",
                  f"ALTER PUBLICATION {publication} DROP TABLE {member}", "SAVEPOINT outer_point", "ROLLBACK TO outer_point",
                  f"ALTER PUBLICATION {publication} SET (publish = 'insert, update, delete')"]
    if partition not in written_names:
        statements += [f"ALTER TABLE entries ATTACH PARTITION {partition} {BOUNDS[partition]}"]
    if member not in written_names:
        statements += [f"ALTER PUBLICATION {publication} ADD TABLE {member}"]
    return generator.choice(statements)


def run_transaction(reference, generator, has_ddl):
    """Runs random statements on PostgreSQL, and returns those that have succeeded."""
    statements, written_names = ["BEGIN"], set()
    reference.execute("BEGIN")
    for _ in range(generator.randrange(4, 40)):
        statement = generate_statement(generator, written_names, has_ddl)
        is_savepoint_command = "outer_point" in statement
        if statement.startswith("ROLLBACK") and "SAVEPOINT outer_point" not in statements:
            continue
        if statement == "TRUNCATE entries" and not support.fetch_value(reference, "SELECT count(*) FROM pg_inherits"):
            continue  # PostgreSQL does not send the truncation of a table without partitions.
        try:
            cursor = reference.execute(statement if is_savepoint_command else f"SAVEPOINT attempt; {statement}; RELEASE attempt")
        except psycopg.Error:
            reference.execute("ROLLBACK TO attempt; RELEASE attempt")
            continue
        if not (cursor.nextset() and cursor.rowcount == 0):
            statements.append(statement)
    reference.execute("COMMIT")
    return statements + ["COMMIT"]


def apply_changes(changes):
    """Returns the rows of a subscriber that overwrites duplicate keys, and whether it had one."""
    tables = collections.defaultdict(dict, {name: {str(key): str(key) for key in keys} for name, keys in INITIAL_ROWS.items()})
    has_duplicate = False
    for kind, name, tuples in changes:
        rows = tables[name]
        if kind == "T":
            rows.clear()
            continue
        if kind != "I":
            rows.pop((tuples.get("K") or tuples["N"])[0], None)
        if kind != "D":
            key, value = tuples["N"]
            has_duplicate |= key in rows or (name == "rates" and value in rows.values())
            rows[key] = value
    return {name: rows for name, rows in tables.items() if rows}, has_duplicate


def start_consumers(url, connection):
    connection.execute("CREATE PUBLICATION roots WITH (publish_via_partition_root); CREATE PUBLICATION leaves")
    connection.execute("CREATE PUBLICATION everything FOR ALL TABLES")
    for name in STREAMS:
        connection.execute(f"SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')")
    return [feed_support.Consumer(url, name, name) for name in STREAMS]


def reproduce(is_control):
    first_seed, last_seed = map(int, os.environ.get("FEED_SEEDS", "1-150").split("-"))
    violations = []
    with support.start_cluster(event_loop_count=1) as cluster, \
            operations_support.start_postgresql(support.arguments.port + 199, "-c wal_level=logical") as reference_url:
        connection, reference = support.connect(cluster.urls[0]), support.connect(reference_url)
        consumers, reference_consumers = start_consumers(cluster.urls[1], connection), start_consumers(reference_url, reference)
        for seed in range(first_seed, last_seed + 1):
            for target, target_consumers in ((connection, consumers), (reference, reference_consumers)):
                target.execute(SCHEMA)
                for consumer in target_consumers:
                    consumer.read_committed_changes(target)
            statements = run_transaction(reference, random.Random(seed), has_ddl=not is_control)
            for statement in statements:
                connection.execute(statement)
            for name, consumer, reference_consumer in zip(STREAMS, consumers, reference_consumers):
                actual, expected = consumer.read_committed_changes(connection), reference_consumer.read_committed_changes(reference)
                (rows, has_duplicate), (expected_rows, may_have_duplicate) = apply_changes(actual), apply_changes(expected)
                if not may_have_duplicate and (has_duplicate or rows != expected_rows):
                    violations.append(f"seed {seed}, publication {name}: {'; '.join(statements)}: got {actual}, PostgreSQL sends {expected}")
    return violations


support.run_reproduction(reproduce)
