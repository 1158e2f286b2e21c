"""Unique keys and foreign keys across shards, under concurrent writers and failovers.

No row ID is used twice and no child is deleted, so an orphan remains until the final check.
"""

import collections
import contextlib
import dataclasses
import itertools
import operator
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from signal_faults import FAULTS, inject_fault
from support.cluster import wait_until

# The key on parents.code is a global index in the schema "hashed".
SCHEMA = """
CREATE SCHEMA {schema};
CREATE TABLE {schema}.parents (id bigint PRIMARY KEY, code bigint UNIQUE) {distribution};
CREATE TABLE {schema}.children (
    code bigint PRIMARY KEY, id bigint, parent_id bigint REFERENCES {schema}.parents);
CREATE INDEX ON {schema}.children (parent_id);
"""
DISTRIBUTIONS = {"hashed": "", "replicated": "DISTRIBUTE BY REPLICATION"}
STATEMENTS = {
    "insert_parent": "INSERT INTO {schema}.parents VALUES ({row_id}, {code})",
    "insert_child": "INSERT INTO {schema}.children VALUES ({code}, {row_id}, {parent_id})",
    "delete_parent": "DELETE FROM {schema}.parents WHERE id = {row_id}",
}
REQUIRED_OUTCOMES = {
    (schema, operation, outcome)
    for schema in DISTRIBUTIONS
    for operation, outcomes in {
        "insert_parent": ["committed", "23505"],
        "insert_child": ["committed", "23505", "23503"],
        "delete_parent": ["committed", "23503"],
    }.items()
    for outcome in outcomes
}
EXPECTED_ERRORS = ("23503", "23505", "40001", "40P01", "55P03", "57P03")
WRITER_COUNT = 8
WRITES_PER_CODE = 8


@dataclasses.dataclass
class Write:
    schema: str
    operation: str
    row_id: int
    code: int | None = None
    parent_id: int | None = None
    row_count: int | None = None
    # "committed", "no row", "unknown", "disconnected" (before the commit) or an SQLSTATE.
    outcome: str | None = None

    @contextlib.contextmanager
    def record_outcome(self, commits):
        try:
            yield
            if commits:
                self.outcome = "committed" if self.row_count else "no row"
        except psycopg.Error as error:
            if error.diag.severity_nonlocalized == "ERROR" and error.sqlstate != "08007":
                assert error.sqlstate in EXPECTED_ERRORS, (self, error)
                self.outcome = error.sqlstate
            else:
                self.outcome = "unknown" if commits else "disconnected"

    def execute(self, connection):
        with self.record_outcome(commits=connection.autocommit):
            statement = STATEMENTS[self.operation].format(**vars(self))
            self.row_count = connection.execute(statement).rowcount

    def finish(self, connection):
        if self.outcome is None:
            with self.record_outcome(commits=True):
                connection.commit()
        with contextlib.suppress(psycopg.OperationalError):
            connection.rollback()


class Workload:
    def __init__(self, urls):
        self.urls = urls
        self.writes = []  # In the order of their start.
        self.row_ids = itertools.count(1)
        self.recent_parent_ids = {schema: collections.deque([0], 2) for schema in DISTRIBUTIONS}
        self.stop_event = threading.Event()
        self.writers = []

    def add_write(self, *fields):
        self.writes.append(write := Write(*fields))
        return write

    def choose_write(self, generator):
        schema = generator.choice(list(DISTRIBUTIONS))
        operation = generator.choice(list(STATEMENTS))
        parent_id = generator.choice(self.recent_parent_ids[schema])
        if operation == "delete_parent":
            return self.add_write(schema, operation, parent_id)
        row_id = next(self.row_ids)
        return self.add_write(schema, operation, row_id, row_id // WRITES_PER_CODE, parent_id)

    def run_writer(self, seed):
        generator = random.Random(seed)
        while not self.stop_event.is_set():
            try:
                connection = psycopg.connect(self.urls[seed % len(self.urls)])
            except psycopg.OperationalError:
                time.sleep(0.05)
                continue
            with contextlib.closing(connection):
                while not connection.closed and not self.stop_event.is_set():
                    connection.autocommit = generator.random() < 0.5
                    write = self.choose_write(generator)
                    write.execute(connection)
                    write.finish(connection)
                    if write.operation == "insert_parent" and write.outcome == "committed":
                        self.recent_parent_ids[write.schema].append(write.row_id)

    @contextlib.contextmanager
    def run_writers(self):
        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            self.writers = [pool.submit(self.run_writer, seed) for seed in range(WRITER_COUNT)]
            try:
                yield
            finally:
                self.stop_event.set()
        for writer in self.writers:
            writer.result()

    def wait_for_required_outcomes(self):
        """Waits until writes that start after this call have had each of REQUIRED_OUTCOMES."""
        first_index = len(self.writes)

        def has_required_outcomes():
            for writer in self.writers:
                assert not writer.done(), writer.result()
            return REQUIRED_OUTCOMES <= {(write.schema, write.operation, write.outcome)
                                         for write in self.writes[first_index:]}

        wait_until(has_required_outcomes)


class OpenTransactions:
    """Writes through coordinator 0 that hold their locks throughout a fault, and conflicting ones.

    Their keys are negative, so that the writers do not meet them. Each write has its own
    transaction, so that for some the failed group holds only the lock of a foreign key check.
    """

    COUNT_PER_SCHEMA = 4

    def __init__(self, cluster, workload, keys):
        self.workload = workload
        self.connections_and_writes = []
        self.conflicting_writes = []
        connection = cluster.connect()
        for schema in list(DISTRIBUTIONS) * self.COUNT_PER_SCHEMA:
            parent_id, code, child_id, first_id, second_id = itertools.islice(keys, 5)
            workload.add_write(schema, "insert_parent", parent_id, parent_id).execute(connection)
            self.begin_write(schema, "insert_child", child_id, code, parent_id)
            self.begin_write(schema, "insert_parent", first_id, code)
            self.conflicting_writes += [(schema, "delete_parent", parent_id),
                                        (schema, "insert_parent", second_id, code)]

    def begin_write(self, *fields):
        connection = psycopg.connect(self.workload.urls[0])
        write = self.workload.add_write(*fields)
        self.connections_and_writes.append((connection, write))
        write.execute(connection)

    def run_conflicting_writes(self):
        with psycopg.connect(self.workload.urls[1], autocommit=True,
                             options="-c lock_timeout=20") as connection:
            for fields in self.conflicting_writes:
                self.workload.add_write(*fields).execute(connection)

    def commit_all(self):
        """Returns the outcomes of the transactions that held locks."""
        for connection, write in self.connections_and_writes:
            write.finish(connection)
            connection.close()
        return {write.outcome for _, write in self.connections_and_writes if write.row_count}


def check_rows_match_writes(parents, children, writes):
    def select_rows(operation, make_row, *outcomes):
        return [make_row(write) for write in writes
                if write.operation == operation and write.outcome in outcomes]

    make_parent = operator.attrgetter("row_id", "code")
    make_child = operator.attrgetter("code", "row_id", "parent_id")
    get_id = operator.attrgetter("row_id")

    assert set(select_rows("insert_child", make_child, "committed")) <= set(children)
    assert set(children) <= set(select_rows("insert_child", make_child, "committed", "unknown"))
    assert set(parents) <= set(select_rows("insert_parent", make_parent, "committed", "unknown"))
    parent_ids = {parent_id for parent_id, _ in parents}
    deleted_ids = select_rows("delete_parent", get_id, "committed")
    assert len(deleted_ids) == len(set(deleted_ids))
    assert parent_ids.isdisjoint(deleted_ids)
    absent_ids = set(select_rows("insert_parent", get_id, "committed")) - parent_ids
    assert absent_ids <= set(select_rows("delete_parent", get_id, "committed", "unknown"))


def check_index(connection, table, column, column_index, rows, keys):
    query = f"SELECT * FROM {table} WHERE {column} = ANY('{{{','.join(map(str, keys))}}}')"
    connection.execute("SET enable_seqscan = off")
    assert f"_{column}_" in str(connection.execute(f"EXPLAIN {query}").fetchall()), "no index used"
    assert {row[column_index] for row in rows} <= keys
    assert sorted(connection.execute(query).fetchall()) == sorted(rows)


def check_schema(connection, schema, writes):
    parents = connection.execute(f"SELECT * FROM {schema}.parents").fetchall()
    children = connection.execute(f"SELECT * FROM {schema}.children").fetchall()
    parent_ids, codes = map(set, zip(*parents))
    assert len(parent_ids) == len(codes) == len(parents)
    assert len({code for code, _, _ in children}) == len(children)
    assert [child for child in children if child[2] not in parent_ids] == []
    check_rows_match_writes(parents, children, writes)

    used_codes = {write.code for write in writes} - {None}
    used_parent_ids = {write.parent_id for write in writes} - {None}
    check_index(connection, f"{schema}.parents", "code", 1, parents, used_codes)
    check_index(connection, f"{schema}.children", "parent_id", 2, children, used_parent_ids)
    # A look-up can skip an index entry that has no row, but an insert would conflict with it.
    connection.execute(
        f"INSERT INTO {schema}.parents SELECT code + 1e12, code FROM unnest(%s::bigint[]) code",
        [list(used_codes - codes)])


def test_constraints_hold_under_faults(start_cluster):
    cluster = start_cluster(groups=2, coordinators=2)
    for schema, distribution in DISTRIBUTIONS.items():
        cluster.connect().execute(SCHEMA.format(schema=schema, distribution=distribution))
    cluster.wait_until_recovered()
    workload = Workload(cluster.get_urls())
    negative_keys = itertools.count(-1, -1)

    with workload.run_writers():
        for action, target in FAULTS:
            open_transactions = OpenTransactions(cluster, workload, negative_keys)
            workload.wait_for_required_outcomes()
            with inject_fault(cluster, action, target) as node:
                workload.wait_for_required_outcomes()
                open_transactions.run_conflicting_writes()
            outcomes = open_transactions.commit_all()
            if isinstance(target, int):
                assert "40001" in outcomes, f"{action} of group {target} has dropped no lock"
            cluster.wait_until_recovered()
            if target != "coordinator":
                cluster.run("switchover", node["name"])
                cluster.wait_until_recovered()
        workload.wait_for_required_outcomes()

    # The transaction ID selects the copy of a replicated table that is read.
    for coordinator_index in (0, 0, 1, 1):
        connection = cluster.connect(coordinator_index, autocommit=False)
        for schema in DISTRIBUTIONS:
            writes = [write for write in workload.writes if write.schema == schema]
            check_schema(connection, schema, writes)
        connection.rollback()
    cluster.run("verify")
