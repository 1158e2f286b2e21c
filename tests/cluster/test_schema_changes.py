"""DDL beside concurrent writers, and when its session or its coordinator is lost."""

import contextlib
import itertools
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import kill_processes, pause_processes, wait_until

ROW_COUNT = 2000
LARGE_ROW_COUNT = 50_000
WRITER_COUNT = 3
SCHEMA = f"""
DROP TABLE IF EXISTS t, parents;
CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE t (id int, code int, parent_id int, amount int);
CREATE INDEX ON t (id);
INSERT INTO parents SELECT generate_series(0, 9);
INSERT INTO t SELECT n, n, n % 10, 1 FROM generate_series(1, {ROW_COUNT}) n;
"""
# Each change, with a row that it must refuse afterwards and the SQLSTATE.
CONSTRAINTS = [
    ("CREATE UNIQUE INDEX ON t (code)", "(-1, 1, 1, 1)", "23505"),
    ("ALTER TABLE t ADD UNIQUE (id, amount)", "(1, -1, 1, 1)", "23505"),
    ("ALTER TABLE t ADD PRIMARY KEY (code)", "(-1, 1, 1, 1)", "23505"),
    ("ALTER TABLE t ADD CHECK (amount > 0)", "(-1, -1, 1, 0)", "23514"),
    ("ALTER TABLE t ALTER amount SET NOT NULL", "(-1, -1, 1, NULL)", "23502"),
    ("ALTER TABLE t ADD FOREIGN KEY (parent_id) REFERENCES parents", "(-1, -1, 77, 1)", "23503"),
]
# Counts the rows that are only in the index on code, and those that are only in the table.
INDEX_CHECK_QUERY = """
WITH indexed AS MATERIALIZED (SELECT id, code FROM t WHERE code BETWEEN 1 AND 100000000)
SELECT (SELECT count(*) FROM (TABLE indexed EXCEPT ALL SELECT id, code FROM t) extra),
       (SELECT count(*) FROM (SELECT id, code FROM t EXCEPT ALL TABLE indexed) missing)
"""


def get_sqlstate(connection, statement):
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return None


@contextlib.contextmanager
def run_writers(cluster, round_index=0):
    """Changes rows other than row 1, without violating any of CONSTRAINTS."""
    codes = itertools.count(LARGE_ROW_COUNT + 1 + round_index * 10_000_000)
    stop_event = threading.Event()
    commit_counts = [0] * WRITER_COUNT

    def run_writer(index, connection):
        generator = random.Random(index)
        while not stop_event.is_set():
            code, row_id = next(codes), generator.randint(2, LARGE_ROW_COUNT)
            statement = generator.choice(
                [
                    f"INSERT INTO t VALUES ({code}, {code}, {code % 10}, 1)",
                    f"UPDATE t SET code = {code} WHERE id = {row_id}",
                    f"DELETE FROM t WHERE id = {row_id}",
                ]
            )
            sqlstate = get_sqlstate(connection, statement)
            assert sqlstate in (None, "40001"), statement
            commit_counts[index] += sqlstate is None

    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        writers = [pool.submit(run_writer, i, cluster.connect(i % 2)) for i in range(WRITER_COUNT)]
        try:
            wait_until(lambda: min(commit_counts) > 5)
            yield
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()


@contextlib.contextmanager
def pause_data_nodes(cluster):
    """Lets a build publish its definition, which needs only the manager, but not read rows."""
    pids = [node["pid"] for node in cluster.get_nodes(role="data")]
    pause_processes(pids)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def has_index_scan(connection):
    return "Index Scan" in str(connection.execute(f"EXPLAIN {INDEX_CHECK_QUERY}").fetchall())


def has_relation(connection, name):
    return connection.execute("SELECT to_regclass(%s) IS NOT NULL", [name]).fetchone()[0]


@pytest.mark.parametrize(
    "change, row, sqlstate", [*CONSTRAINTS, ("CREATE INDEX ON t (code)", "(-1, 1, 1, 1)", None)]
)
def test_a_change_succeeds_beside_writers(cluster, connection, change, row, sqlstate):
    connection.execute(SCHEMA)
    # With this many rows, writers change keys during every scan of the table.
    connection.execute(
        "INSERT INTO t SELECT n, n, 0, 1 FROM generate_series(%s::int, %s) n",
        [ROW_COUNT + 1, LARGE_ROW_COUNT],
    )
    with run_writers(cluster):
        connection.execute(change)
    connection.execute("SET enable_seqscan = off")
    assert has_index_scan(connection) == change.endswith("(code)")
    assert connection.execute(INDEX_CHECK_QUERY).fetchone() == (0, 0)
    assert get_sqlstate(cluster.connect(1), f"INSERT INTO t VALUES {row}") == sqlstate


@pytest.mark.parametrize("change, row, sqlstate", CONSTRAINTS)
def test_a_failed_change_leaves_nothing_in_effect(connection, change, row, sqlstate):
    connection.execute(SCHEMA + f"INSERT INTO t VALUES {row}")
    assert get_sqlstate(connection, change) == sqlstate
    connection.execute(f"INSERT INTO t VALUES {row}")


@pytest.mark.parametrize("change, row, sqlstate", CONSTRAINTS)
def test_a_change_waits_for_a_writer_under_the_old_definition(
    cluster, connection, change, row, sqlstate
):
    connection.execute(SCHEMA)
    writer = cluster.connect(1)
    writer.execute(f"BEGIN; INSERT INTO t VALUES {row}")
    connection.execute("SET lock_timeout = 20")
    assert get_sqlstate(connection, change) == "55P03"
    connection.execute("RESET lock_timeout")
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(get_sqlstate, connection, change)
        writer.execute("COMMIT")
        assert result.result() == sqlstate
    connection.execute("DELETE FROM t WHERE id < 0 OR code < 0")
    connection.execute(change)
    assert get_sqlstate(writer, f"INSERT INTO t VALUES {row}") == sqlstate


@pytest.mark.parametrize("change, row, sqlstate", CONSTRAINTS)
def test_a_change_in_a_block_cannot_miss_a_committed_row(
    cluster, connection, change, row, sqlstate
):
    connection.execute(SCHEMA)
    writer = cluster.connect(1, options="-c lock_timeout=20")
    connection.execute(f"BEGIN; SELECT 1; SAVEPOINT s; {change}")
    assert get_sqlstate(writer, f"INSERT INTO t VALUES {row}") == "55P03"
    connection.execute("ROLLBACK TO s")
    writer.execute(f"SET lock_timeout = 0; INSERT INTO t VALUES {row}")
    assert get_sqlstate(connection, change) == sqlstate
    connection.execute("ROLLBACK")


@pytest.mark.parametrize("first_statement, last_statement", [
    ("SET lock_timeout = 0", "UPDATE t SET fee = amount"),
    ("SELECT count(*) FROM parents", "ALTER TABLE t ALTER amount TYPE numeric"),
])
def test_a_migration_succeeds_beside_writers(cluster, connection, first_statement, last_statement):
    connection.execute(SCHEMA)
    with run_writers(cluster):
        for statement in ["BEGIN", first_statement, "ALTER TABLE t ADD fee int",
                          "CREATE UNIQUE INDEX ON t (code)", CONSTRAINTS[-1][0], last_statement,
                          "COMMIT"]:
            connection.execute(statement)
    connection.execute("SET enable_seqscan = off")
    assert has_index_scan(connection)
    assert connection.execute(INDEX_CHECK_QUERY).fetchone() == (0, 0)


@pytest.mark.parametrize("interruption", ["cancel", "kill"])
def test_an_interrupted_build_is_removed(start_cluster, interruption):
    cluster = start_cluster(groups=1, coordinators=2)
    builder, observer = cluster.connect(0), cluster.connect(1)
    observer.execute(SCHEMA)
    coordinator_name = cluster.get_nodes(role="coordinator")[0]["name"]
    with ThreadPoolExecutor(1) as pool, pause_data_nodes(cluster):
        build = pool.submit(get_sqlstate, builder, "CREATE UNIQUE INDEX by_code ON t (code)")
        wait_until(lambda: has_relation(observer, "by_code"))
        if interruption == "cancel":
            builder.cancel()
            assert build.result(timeout=60) == "57014"
        else:
            cluster.kill(coordinator_name)
        wait_until(lambda: not has_relation(observer, "by_code"))
    observer.execute("INSERT INTO t VALUES (-1, 1, 1, 1)")


@pytest.mark.parametrize("kind, duplicate_sqlstate", [("INDEX", None), ("UNIQUE INDEX", "23505")])
def test_a_build_across_a_failover_is_complete_or_absent(start_cluster, kind, duplicate_sqlstate):
    cluster = start_cluster(groups=2, coordinators=2)
    builder, observer = cluster.connect(0), cluster.connect(1)
    observer.execute(SCHEMA)
    observer.execute(
        "INSERT INTO t SELECT n, n, 0, 1 FROM generate_series(%s::int, %s) n",
        [ROW_COUNT + 1, LARGE_ROW_COUNT],
    )
    statement = f"CREATE {kind} by_code ON t (code)"
    start_time = time.monotonic()
    builder.execute(statement)
    build_duration = time.monotonic() - start_time

    # The first failover precedes the scan. The others fall at about these fractions of a build.
    for round_index, fraction in enumerate([0, 0.3, 0.6, 0.9]):
        observer.execute("DROP INDEX IF EXISTS by_code")
        cluster.wait_until_recovered()
        primary_pid = cluster.wait_for_primary(round_index % 2)["pid"]
        with ThreadPoolExecutor(1) as pool, run_writers(cluster, round_index):
            if fraction == 0:
                os.kill(primary_pid, signal.SIGSTOP)
            build = pool.submit(get_sqlstate, builder, statement)
            wait_until(lambda: build.done() or has_relation(observer, "by_code"))
            time.sleep(fraction * build_duration)
            kill_processes([primary_pid])
            sqlstate = build.result(timeout=120)
        assert sqlstate in (None, "40001")
        is_built = sqlstate is None
        assert has_relation(observer, "by_code") == is_built
        observer.execute("SET enable_seqscan = off")
        plan = observer.execute(f"EXPLAIN {INDEX_CHECK_QUERY}").fetchall()
        assert ("by_code" in str(plan)) == is_built
        assert observer.execute(INDEX_CHECK_QUERY).fetchone() == (0, 0)
        expected_sqlstate = duplicate_sqlstate if is_built else None
        assert get_sqlstate(observer, "INSERT INTO t VALUES (-1, 1, 1, 1)") == expected_sqlstate
        observer.execute("DELETE FROM t WHERE id = -1")
        cluster.run("up")


def test_sessions_draw_distinct_sequence_values(cluster, connection):
    connection.execute("CREATE SEQUENCE numbers")
    query = "SELECT nextval('numbers') FROM generate_series(1, %s)"

    def draw_values(session):
        return [row[0] for count in range(1, 40) for row in session.execute(query, [count])]

    with ThreadPoolExecutor(4) as pool:
        value_lists = list(pool.map(draw_values, [cluster.connect(i % 2) for i in range(4)]))
    assert all(values == sorted(values) for values in value_lists)
    assert len(set(itertools.chain(*value_lists))) == 4 * sum(range(40))


def test_concurrent_ddl_statements_are_retried(cluster, connection):
    def create_tables(index):
        session = cluster.connect(index % 2)
        for number in range(10):
            session.execute(f"CREATE TABLE t_{index}_{number} (id serial, v int)")
            session.execute(f"CREATE UNIQUE INDEX t_{index}_{number}_v ON t_{index}_{number} (v)")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(create_tables, range(4)))
    for index, number in itertools.product(range(4), range(10)):
        statement = f"INSERT INTO t_{index}_{number} (v) VALUES (1), (1)"
        assert get_sqlstate(connection, statement) == "23505"


def test_truncate_without_a_catalog_change_leaves_no_row(cluster, connection):
    other = cluster.connect(1)
    connection.execute("CREATE TABLE staged (id int)")
    count_query = "SELECT count(*) FROM staged"
    for writer in (None, connection, other):
        with connection.transaction():
            if writer:
                writer.execute("INSERT INTO staged VALUES (1)")
            connection.execute("TRUNCATE staged")
            assert connection.execute(count_query).fetchone() == (0,)
            with pytest.raises(psycopg.errors.LockNotAvailable):
                other.execute("SET LOCAL lock_timeout = 100; INSERT INTO staged VALUES (2)")
        assert other.execute(count_query).fetchone() == (0,)
    for statement in ("INSERT INTO staged VALUES (3)", "DELETE FROM staged",
                      "ALTER TABLE staged RENAME TO old_staged; CREATE TABLE staged AS SELECT 4"):
        with pytest.raises(psycopg.errors.SerializationFailure), connection.transaction():
            connection.execute(count_query)
            other.execute(statement)
            connection.execute("TRUNCATE staged")


def test_distribute_by_changes_the_distribution_and_keeps_the_rows(connection):
    connection.execute("""
        CREATE TABLE owners (id int PRIMARY KEY);
        CREATE TABLE postings (id int PRIMARY KEY, "Owner" int REFERENCES owners, note json);
        CREATE TABLE monthly (id int, month int) PARTITION BY LIST (month);
        CREATE TABLE january PARTITION OF monthly FOR VALUES IN (1);
        INSERT INTO owners SELECT generate_series(0, 9);
        INSERT INTO postings SELECT n, n % 10 FROM generate_series(1, 100) n;
        INSERT INTO monthly SELECT n, 1 FROM generate_series(1, 100) n""")
    for table, clause in [("postings", 'HASH ("Owner")'), ("owners", "REPLICATION"),
                          ("postings", "REPLICATION"), ("postings", "HASH (id)"),
                          ("monthly", "HASH (month)")]:
        expected_rows = connection.execute(f"TABLE {table} ORDER BY id").fetchall()
        old_distribution = connection.execute("TABLE snapshard_distribution").fetchall()
        connection.execute(f"ALTER TABLE {table} DISTRIBUTE BY {clause}")
        assert connection.execute("TABLE snapshard_distribution").fetchall() != old_distribution
        assert connection.execute(f"TABLE {table} ORDER BY id").fetchall() == expected_rows
        assert connection.execute(f"SELECT * FROM {table} WHERE id = %s",
                                  [expected_rows[3][0]]).fetchall() == [expected_rows[3]]
    for statement, sqlstate in [("INSERT INTO postings VALUES (1, 2)", "23505"),
                                ("INSERT INTO postings VALUES (0, 10)", "23503"),
                                ("ALTER TABLE postings DISTRIBUTE BY HASH (missing)", "42703"),
                                ("ALTER TABLE postings DISTRIBUTE BY HASH (note)", "42704"),
                                ("ALTER TABLE postings DISTRIBUTE BY", "42601"),
                                ("ALTER TABLE january DISTRIBUTE BY HASH (id)", "42P16")]:
        with pytest.raises(psycopg.Error) as error:
            connection.execute(statement)
        assert error.value.sqlstate == sqlstate, statement
    connection.execute("DROP TABLE postings, owners, monthly")
