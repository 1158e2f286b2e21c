"""Transactions that read a few keys by one of many access paths, and write another.

The value of a key is the list of the transactions that have written it. In a table of lists, a
missing row is the empty list. A table of tokens is preloaded: there, a row is the empty list, and
the table `removals` names the only writer of a missing one. The keys in use advance, so that
predicates keep meeting insertions and deletions.
"""

import contextlib
import dataclasses
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

KEYS_PER_TAG = 4
TRANSACTIONS_PER_TAG = 16
CLIENT_COUNT = 8
EXPECTED_ERRORS = ("23505", "40001", "40P01", "57P03")
UNKNOWN_WRITERS = "?"  # The key has been written, and the read does not tell by whom.

# The key on `code` is a global index, unless the table is replicated.
LAYOUTS = {
    "hashed": "PRIMARY KEY (id))",
    "replicated": "PRIMARY KEY (id)) DISTRIBUTE BY REPLICATION",
    "partitioned": """PRIMARY KEY (id, code)) PARTITION BY RANGE (code);
        CREATE TABLE {table}_0 PARTITION OF {table} FOR VALUES FROM (0) TO (498);
        CREATE TABLE {table}_1 PARTITION OF {table} DEFAULT""",
}
TABLES = [f"{layout}_{content}" for layout in LAYOUTS for content in ("lists", "tokens")]
COMMON_SCHEMA = """
CREATE TABLE removals (id int PRIMARY KEY, writers text);
CREATE TABLE hot_rows (id int PRIMARY KEY, write_count int);
INSERT INTO hot_rows VALUES (0, 0);
"""
TABLE_SCHEMA = """
CREATE TABLE {table} (id int, code int UNIQUE, tag int, writers text, {layout};
CREATE INDEX ON {table} (tag);
CREATE TABLE {table}_children (id int PRIMARY KEY, code int REFERENCES {table} (code));
CREATE TABLE {table}_copies (number int, id int, writers text);
CREATE FUNCTION copy_{table}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    new.writers = (SELECT writers FROM {table} WHERE id = new.id);
    RETURN new;
END $$;
CREATE TRIGGER copy_writers BEFORE INSERT ON {table}_copies
    FOR EACH ROW EXECUTE FUNCTION copy_{table}();
CREATE FUNCTION read_{table}(first_id int, last_id int) RETURNS SETOF {table}
LANGUAGE plpgsql AS $$ BEGIN
    FOR row_id IN first_id..last_id LOOP
        RETURN QUERY SELECT * FROM {table} WHERE id = row_id;
    END LOOP;
END $$;
CREATE FUNCTION undo_update_{table}(row_id int, OUT result text) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE {table} SET writers = writers WHERE id = row_id RETURNING writers INTO result;
    RAISE 'undo';
EXCEPTION WHEN raise_exception THEN NULL;
END $$;
CREATE FUNCTION probe_key_{table}(row_id int, row_code int) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO {table} VALUES (row_id, row_code);
    RAISE 'undo';
EXCEPTION WHEN raise_exception THEN RETURN NULL; WHEN unique_violation THEN RETURN '?';
END $$;
CREATE FUNCTION probe_parent_{table}(number int, row_code int) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO {table}_children VALUES (number, row_code);
    DELETE FROM {table}_children WHERE id = number;
    RETURN '?';
EXCEPTION WHEN foreign_key_violation THEN RETURN NULL;
END $$;
CREATE FUNCTION append_{table}(row_id int, row_tag int, writer text) RETURNS void
LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO {table} VALUES (row_id, row_id, row_tag, writer);
EXCEPTION WHEN unique_violation THEN
    UPDATE {table} SET writers = writers || writer WHERE id = row_id;
    IF NOT found THEN RAISE; END IF;
END $$;
"""

SELECT = "SELECT id, writers FROM {table} "
APPEND = "UPDATE {table} SET writers = writers || ' {number}' "
INSERT = "INSERT INTO {table} AS t VALUES ({id}, {id}, {tag}, ' {number}') "
# Each returns the row {id}, if it exists.
KEY_READS = [
    SELECT + "WHERE id = {id}",
    SELECT + "WHERE code = {id}",
    SELECT + "WHERE id = {id} FOR UPDATE",
    SELECT + "WHERE code = {id} FOR SHARE",
    SELECT + "WHERE id = {id} FOR SHARE",
    SELECT + "WHERE id = {id} FOR KEY SHARE",
    "SAVEPOINT s; " + SELECT + "WHERE id = {id} FOR UPDATE; ROLLBACK TO s",
    "SELECT {id}, undo_update_{table}({id})",
    "SELECT {id}, probe_key_{table}({probe_id}, {id})",
    "SELECT {id}, probe_parent_{table}({number}, {id})",
    "SELECT {id}, '?' WHERE EXISTS (SELECT FROM {table} WHERE code = {id})",
    "INSERT INTO {table}_copies VALUES ({number}, {id}) RETURNING id, writers",
]
# Each returns the rows from {first} to {last}.
RANGE_READS = [
    SELECT + "WHERE id BETWEEN {first} AND {last}",
    SELECT + "WHERE code BETWEEN {first} AND {last}",
    SELECT + "WHERE tag = {tag}",
    SELECT + "WHERE tag = {tag} FOR UPDATE",
    SELECT + "WHERE tag + 0 = {tag}",
    SELECT + "WHERE id IN ({ids})",
    SELECT + "WHERE code IN ({ids})",
    SELECT + "WHERE id >= {first} ORDER BY id LIMIT {key_count}",
    SELECT + "WHERE id <= {last} ORDER BY id DESC LIMIT {key_count}",
    SELECT + "JOIN generate_series({first}, {last}) id USING (id)",
    "SELECT id, max(writers) FROM {table} WHERE tag = {tag} GROUP BY id",
    "SELECT id, '?' FROM {table} WHERE tag = {tag}",
    "SELECT a.id, b.writers FROM {table} a JOIN {table} b ON b.id = a.code WHERE a.tag = {tag}",
    "SELECT id, writers FROM read_{table}({first}, {last})",
    "DECLARE c CURSOR FOR " + SELECT + "WHERE id >= {first} ORDER BY id; FETCH {key_count} c; "
    "CLOSE c",
]
# Each writes the key {id}. One with RETURNING has instead read it, if it returns no row.
LIST_WRITES = [
    APPEND + "WHERE id = {id} RETURNING id, writers",
    APPEND + "WHERE code = {id} RETURNING id, writers",
    APPEND + "WHERE tag = {tag} AND id + 0 = {id} RETURNING id, writers",
    INSERT + "ON CONFLICT (code) DO UPDATE SET writers = t.writers || excluded.writers",
    INSERT + "ON CONFLICT ON CONSTRAINT {table}_pkey "
    "DO UPDATE SET writers = t.writers || excluded.writers",
    "MERGE INTO {table} t USING (VALUES ({id})) s (id) ON t.id = s.id "
    "WHEN MATCHED THEN UPDATE SET writers = writers || ' {number}' "
    "WHEN NOT MATCHED THEN INSERT VALUES ({id}, {id}, {tag}, ' {number}')",
    "SELECT append_{table}({id}, {tag}, ' {number}')",
]
TOKEN_WRITES = [
    f"WITH removed AS ({action} WHERE {condition} RETURNING id) "
    "INSERT INTO removals SELECT id, '{number}' FROM removed RETURNING id, writers"
    for action in ("DELETE FROM {table}",
                   "UPDATE {table} SET code = -code, tag = NULL, writers = NULL")
    for condition in ("id = {id} AND writers = ''", "code = {id}")
]
HOT_ROW_WRITE = "UPDATE hot_rows SET write_count = write_count + 1 WHERE id = 0"


def get_table(key):
    return TABLES[key // KEYS_PER_TAG % len(TABLES)]


def is_token(key):
    return get_table(key).endswith("tokens")


@dataclasses.dataclass
class Operation:
    template: str
    statements: list[str]
    keys: list[int]
    rows: list[tuple] = dataclasses.field(default_factory=list)

    def has_written(self):
        return self.template in LIST_WRITES + TOKEN_WRITES and bool(
            self.rows or "RETURNING" not in self.template)

    def list_reads(self):
        """Returns (key, writers) pairs."""
        if self.has_written():
            return []
        values = {key: writers for key, writers in self.rows if writers is not None}
        if self.keys and is_token(self.keys[0]):
            return [(key, "" if key in values else UNKNOWN_WRITERS) for key in self.keys]
        return [(key, values.get(key, "")) for key in self.keys]


@dataclasses.dataclass
class Transaction:
    number: int
    protocol: str
    operations: list[Operation]
    outcome: str | None = None  # "committed", "unknown" or an SQLSTATE.

    def send_statements(self, connection, statements):
        """Returns the rows of each statement."""
        def fetch_rows(cursor):
            return cursor.fetchall() if cursor.description else []

        if self.protocol == "query string":
            cursor = connection.execute("; ".join(statements))
            results = [fetch_rows(cursor)]
            while cursor.nextset():
                results.append(fetch_rows(cursor))
            return results
        with connection.pipeline() if self.protocol == "pipeline" else contextlib.nullcontext():
            cursors = [connection.execute(statement) for statement in statements]
        return [fetch_rows(cursor) for cursor in cursors]

    def execute(self, connection, isolation_level):
        operations, statements = zip(*((operation, statement) for operation in self.operations
                                       for statement in operation.statements))
        try:
            results = self.send_statements(
                connection, [f"BEGIN ISOLATION LEVEL {isolation_level}", *statements, "COMMIT"])
        except psycopg.Error as error:
            if error.diag.severity_nonlocalized == "ERROR" and error.sqlstate != "08007":
                assert error.sqlstate in EXPECTED_ERRORS, (self, error)
                self.outcome = error.sqlstate
            else:
                self.outcome = "unknown"
            try:
                connection.rollback()
            except psycopg.OperationalError:
                connection.close()
            return
        for operation, rows in zip(operations, results[1:]):
            operation.rows += rows
        self.outcome = "committed"


class Workload:
    def __init__(self, urls, isolation_level, tag_count):
        """The clients stay on the last of `tag_count` tags, once they have reached it."""
        self.urls = urls
        self.isolation_level = isolation_level
        self.tag_count = tag_count
        self.transactions = []  # In the order of their start.
        self.numbers = itertools.count(TRANSACTIONS_PER_TAG)
        self.stop_event = threading.Event()
        self.clients = []

    def create_schema(self, connection):
        connection.execute(COMMON_SCHEMA)
        for index, table in enumerate(TABLES):
            layout = LAYOUTS[table.split("_")[0]].format(table=table)
            connection.execute(TABLE_SCHEMA.format(table=table, layout=layout))
            if table.endswith("tokens"):
                connection.execute(
                    f"INSERT INTO {table} SELECT id, id, id / {KEYS_PER_TAG}, '' "
                    f"FROM generate_series(0, {self.tag_count * KEYS_PER_TAG - 1}) id "
                    f"WHERE id / {KEYS_PER_TAG} % {len(TABLES)} = {index}")

    def generate_transaction(self, generator):
        number = next(self.numbers)
        tag = min(number // TRANSACTIONS_PER_TAG, self.tag_count - 1)
        keys = list(range(tag * KEYS_PER_TAG, (tag + 1) * KEYS_PER_TAG))
        writes = TOKEN_WRITES if is_token(keys[0]) else LIST_WRITES
        templates = generator.choices(KEY_READS * 2 + RANGE_READS, k=generator.choice([1, 1, 2]))
        templates += generator.choices(writes, k=generator.choice([0, 1, 1, 1, 1, 2]))
        templates += [HOT_ROW_WRITE] * (generator.random() < 0.15)
        generator.shuffle(templates)
        operations = []
        for template in templates:
            key = generator.choice(keys)
            text = template.format(
                table=get_table(key), number=number, id=key, tag=tag, first=keys[0],
                last=keys[-1], ids=str(keys)[1:-1], key_count=KEYS_PER_TAG,
                probe_id=-number if is_token(key) or number % 2 else key)
            used_keys = keys if template in RANGE_READS else [key] * (template != HOT_ROW_WRITE)
            operations.append(Operation(template, text.split("; "), used_keys))
        protocol = generator.choice(["interactive", "query string", "pipeline"])
        return Transaction(number, protocol, operations)

    def run_client(self, seed):
        generator = random.Random(seed)
        while not self.stop_event.is_set():
            try:
                connection = psycopg.connect(self.urls[seed % len(self.urls)], autocommit=True,
                                             prepare_threshold=None)
            except psycopg.OperationalError:
                time.sleep(0.05)
                continue
            with contextlib.closing(connection):
                while not connection.closed and not self.stop_event.is_set():
                    self.transactions.append(transaction := self.generate_transaction(generator))
                    transaction.execute(connection, self.isolation_level)

    @contextlib.contextmanager
    def run_clients(self):
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            self.clients = [pool.submit(self.run_client, seed) for seed in range(CLIENT_COUNT)]
            try:
                yield
            finally:
                self.stop_event.set()
        for client in self.clients:
            client.result()


def read_stored_writers(connection):
    """Returns the numbers of each key's writers, in the order of its versions."""
    tables = ["removals", *(table for table in TABLES if table.endswith("lists"))]
    return {key: [int(number) for number in writers.split()] for table in tables
            for key, writers in connection.execute(SELECT.format(table=table))}
