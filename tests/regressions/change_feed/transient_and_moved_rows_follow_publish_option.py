"""A row that a transaction adds and removes, or moves to another key, is sent as its statements and `publish` require.

Severity: loss
Trigger: plain use
Promise: R1, R3; change-feed.md, "What a consumer receives".
Expected: each inserted row that is deleted again, also after a spill, in an order that keeps the unique keys; a move as an update.
Got: 3f5e11b6 sent no such row, and filtered each half of a move by 'insert' or 'delete'.
Cause: the log had one write for each key of a transaction, which did not say what statement had added or removed its row.
"""

import itertools
import random

import feed_support
import support

ACTIONS = {"everything": "insert, update, delete", "inserts": "insert", "no_deletes": "insert, update", "no_inserts": "update, delete"}
BULK_ROW_COUNT = 30_000
# The statements, and the expected changes for each of ACTIONS as a kind and an ID. The table has the row 1.
CASES = [
    ("INSERT INTO t VALUES (2); DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2); DELETE FROM t WHERE id = 2",
     ["I2 D2 I2 D2", "I2 I2", "I2 I2", "D2 D2"]),
    ("INSERT INTO t VALUES (2); SAVEPOINT s; DELETE FROM t WHERE id = 2; ROLLBACK TO s", ["I2", "I2", "I2", ""]),
    ("SAVEPOINT s; INSERT INTO t VALUES (2); DELETE FROM t WHERE id = 2; ROLLBACK TO s", ["", "", "", ""]),
    ("DELETE FROM t; INSERT INTO t VALUES (1)", ["U1", "I1", "U1", "D1"]),
    ("DELETE FROM t; INSERT INTO t VALUES (1); DELETE FROM t", ["D1 I1 D1", "I1", "I1", "D1 D1"]),
    ("UPDATE t SET id = 2", ["D1 I2", "", "D1 I2", "D1 I2"]),
    ("UPDATE t SET id = 2; UPDATE t SET id = 3; UPDATE t SET note = 'a'", ["D1 I3", "", "D1 I3", "D1 I3"]),
    ("INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 2", ["D1 I2", "", "D1 I2", "D1 I2"]),
    ("INSERT INTO t VALUES (2); UPDATE t SET id = 3 WHERE id = 2", ["I2 D2 I3", "I2", "I2 D2 I3", "D2 I3"]),
]


def create_table(connection, distribution):
    connection.execute(f"""
        DROP TABLE IF EXISTS t;
        CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, note text) DISTRIBUTE BY {distribution}""")


def get_row(change):
    _, _, tuples = change
    return tuples.get("N") or tuples["K"]


def check_cases(connection, read_changes):
    for statements, expected in CASES:
        connection.execute("DELETE FROM t")
        connection.execute("INSERT INTO t VALUES (1)")
        read_changes()
        connection.execute(f"BEGIN; {statements}; COMMIT")
        actual = [" ".join(change[0] + get_row(change)[0] for change in changes) for changes in read_changes()]
        if actual != expected:
            yield f"{statements}: the streams have {actual}, expected {expected}"


def apply_changes(rows, changes):
    """Returns the first change that misses its row or repeats a unique key, or None. `rows` is by ID."""
    codes = {row[1] for row in rows.values()}
    for change in changes:
        kind, _, tuples = change
        if kind != "I":
            old_row = rows.pop((tuples.get("K") or tuples["N"])[0], None)
            if old_row is None:
                return change
            codes.discard(old_row[1])
        if row := tuples.get("N"):
            if row[0] in rows or (row[1] is not None and row[1] in codes):
                return change
            rows[row[0]] = row
            codes.add(row[1])
    return None


def check_transactions(connection, read_changes, transactions):
    """Each inserted row has a unique note, which no statement updates."""
    query = "SELECT id::text, code::text, note FROM t"
    read_changes()
    rows = {row[0]: row for row in connection.execute(query)}
    for statements in transactions:
        inserted_notes = []
        with connection.transaction():
            for statement in statements:
                is_insertion = statement.startswith("INSERT")
                cursor = connection.execute(statement + (" ON CONFLICT DO NOTHING RETURNING note" if is_insertion and "VALUES" in statement
                                                         else " RETURNING note"))
                inserted_notes += [note for note, in cursor if is_insertion]
        all_changes, insertions, *_ = read_changes()
        if change := apply_changes(rows, all_changes):
            return [f"{statements}: cannot apply {change}"]
        if sorted(rows.values(), key=str) != sorted(connection.execute(query), key=str):
            return [f"{statements}: the consumer's rows differ from the table's"]
        if sorted(get_row(change)[2] for change in insertions) != sorted(inserted_notes):
            return [f"{statements}: publish = 'insert' has {len(insertions)} of {len(inserted_notes)} insertions"]
    return []


def generate_transactions(generator):
    notes = itertools.count()

    def generate_statement():
        row_id, value = generator.randrange(4), generator.randrange(4)
        column = generator.choice(["id", "code"])
        return generator.choice([
            f"INSERT INTO t VALUES ({row_id}, {value}, '{next(notes)}')",
            f"INSERT INTO t VALUES ({row_id}, {value}, '{next(notes)}')",
            f"DELETE FROM t WHERE id = {row_id}",
            f"UPDATE t SET {column} = {value} WHERE id = {row_id} AND NOT EXISTS (SELECT FROM t WHERE {column} = {value})"])

    return [[generate_statement() for _ in range(12)] for _ in range(25)]


BULK_TRANSACTIONS = [
    ["DELETE FROM t", "INSERT INTO t VALUES (-1, 7, 'old')"],
    ["UPDATE t SET code = -1", f"INSERT INTO t SELECT id, id, id::text FROM generate_series(1, {BULK_ROW_COUNT}) AS id",
     "UPDATE t SET code = NULL WHERE id % 10 = 1", "DELETE FROM t WHERE id > 0 AND id % 10 <> 1", "UPDATE t SET code = 7 WHERE id = -1",
     "INSERT INTO t SELECT id, id, 'again ' || id FROM generate_series(20002, 20009) AS id", "UPDATE t SET id = -id WHERE id % 100 = 11"],
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        for name, actions in ACTIONS.items():
            connection.execute(f"CREATE PUBLICATION {name} FOR ALL TABLES WITH (publish = '{actions}')")
            connection.execute(f"SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')")
        consumers = [feed_support.Consumer(cluster.urls[1], name, name) for name in ACTIONS]

        def read_changes():
            return [consumer.read_committed_changes(connection) for consumer in consumers]

        for distribution in ["HASH (id)", "REPLICATION", "HASH (code)"]:
            create_table(connection, distribution)
            if is_control:
                violations += check_transactions(connection, read_changes, BULK_TRANSACTIONS[:1])
                continue
            if distribution != "HASH (code)":
                violations += check_cases(connection, read_changes)
            violations += check_transactions(connection, read_changes, generate_transactions(random.Random(distribution)))
            if distribution == "HASH (id)":
                violations += check_transactions(connection, read_changes, BULK_TRANSACTIONS)
    return violations


support.run_reproduction(reproduce)
