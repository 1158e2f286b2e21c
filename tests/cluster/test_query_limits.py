"""Statements that would take unbounded time, memory or disk in the planner or the executor."""

import contextlib
import hashlib
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import psycopg
import pytest

from support.cluster import run_cluster, run_snapshard, wait_until
from support.stability import expect_stable_cluster

ENDLESS_COUNT = "(SELECT count(*) FROM generate_series(1, 1e15::int8 + t.v))"
# One function call that takes minutes. The argument decides on which node it runs.
ENDLESS_MATCH = "repeat('a', 4000000 + {}) LIKE '%' || repeat('a', 200000) || 'b'"
MEBIBYTE = 1 << 20
MEMORY_METRIC = "snapshard_node_query_memory_bytes"


def restart_with_limits(cluster, **limits):
    cluster.run("down")
    config = cluster.config_file.read_text()
    for key, value in limits.items():
        config = config.replace(f"{key} = 0", f"{key} = {value}")
    cluster.config_file.write_text(config)
    cluster.run("up")


@pytest.fixture(scope="module", autouse=True)
def check_cluster_stability(cluster):
    restart_with_limits(cluster, query_memory_mb=2048)  # The default depends on the machine.
    with expect_stable_cluster(cluster):
        yield


@pytest.fixture
def table(connection):
    connection.execute(
        "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, v int8);"
        "INSERT INTO t VALUES (1, 1), (2, 2)"
    )


@pytest.mark.parametrize(
    "statement",
    [
        f"SELECT {ENDLESS_COUNT} FROM t",
        f"SELECT {ENDLESS_COUNT} FROM t WHERE id = 1",
        f"UPDATE t SET v = {ENDLESS_COUNT} WHERE id = 1",
        f"INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = {ENDLESS_COUNT}",
        "WITH RECURSIVE c (n) AS (SELECT 1 UNION ALL SELECT n FROM c) SELECT count(*) FROM c",
        "SELECT FROM generate_series(1, 300000) a, generate_series(1, 300000) b WHERE a + b < 0",
        f"SELECT {ENDLESS_MATCH.format(0)}",
        f"SELECT FROM t WHERE {ENDLESS_MATCH.format('id')}",
        f"DELETE FROM t WHERE id = 1 AND {ENDLESS_MATCH.format('v::int')}",
        "SELECT sum(ln(round(g, 16000))) FROM generate_series(1, 1000000) g",
        "SELECT max(length(s)) FROM (SELECT string_agg(g::text, ',') OVER (ORDER BY g) s"
        " FROM generate_series(1, 600000) g) w",
        "SELECT repeat(md5(g::text), 437500) FROM generate_series(1, 2000) g ORDER BY 1",
        "SELECT j @> j FROM (SELECT jsonb_agg(g) j FROM generate_series(1, 200000) g) a",
        r"SELECT FROM generate_series(1, 10000) g WHERE 'a' ~ ('\w{200}' || g)",
        pytest.param(
            "SELECT " + ", ".join(rf"'a' ~ '\w{{200}}{index}'" for index in range(400)),
            id="constant patterns",
        ),
        pytest.param(
            "SELECT " + ", ".join(f"md5('{index}'::char(10000000))" for index in range(1600)),
            id="constant padding",
        ),
        pytest.param(
            f"SELECT length('[{'1,' * 120_000}1]'{'::jsonb::text' * 240})", id="constant casts"
        ),
    ],
)
def test_timeout_ends_the_work_on_every_node(connection, table, statement):
    connection.execute("SET statement_timeout = '200ms'")
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute(statement)
    connection.execute("SET statement_timeout = '30s'")
    assert connection.execute("UPDATE t SET v = v + 1").rowcount == 2


def test_plan_size_is_limited(connection, table):
    def select_with_subqueries(count):
        condition = "EXISTS (SELECT FROM t x WHERE x.id = t.v)"
        return connection.execute("SELECT FROM t WHERE " + " AND ".join([condition] * count))

    assert select_with_subqueries(500).rowcount == 2
    with pytest.raises(psycopg.errors.StatementTooComplex):
        select_with_subqueries(501)
    # Each level doubles the plan, because every reader computes its own correlated WITH query.
    levels = "".join(f", c{i + 1} AS (SELECT a.id FROM c{i} a, c{i} b)" for i in range(40))
    with pytest.raises(psycopg.errors.StatementTooComplex):
        connection.execute(f"SELECT (WITH c0 AS (SELECT t.id){levels} TABLE c40) FROM t")


def test_many_sessions_plan_large_joins_together(cluster, table):
    joins = " ".join(f"JOIN t t{index} ON t{index}.v = t.v" for index in range(300))
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(60)]

        def plan_join(index):
            return clients[index].execute(f"SELECT t.v c{index} FROM t {joins} LIMIT 0").rowcount

        with ThreadPoolExecutor(len(clients)) as executor:
            assert set(executor.map(plan_join, range(len(clients)))) == {0}


def test_an_expensive_default_of_a_new_column_is_refused(connection, table):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        connection.execute(f"ALTER TABLE t ADD c bool DEFAULT ({ENDLESS_MATCH.format(0)})")
    connection.execute("ALTER TABLE t ADD c text DEFAULT repeat('x', 1000000)")
    assert connection.execute("SELECT sum(length(c)) FROM t").fetchone() == (2_000_000,)


def test_a_match_that_could_take_minutes_is_refused(connection):
    match = "SELECT repeat('a', %s) ~ '[ab]{250}([ab]{250}){3}c'"
    assert connection.execute(match, [4_000_000]).fetchone() == (False,)
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        connection.execute(match, [5_000_000])


def test_a_preempted_statement_is_not_overtaken_by_the_next_one(connection, table):
    key = "length(repeat('x', 2000000)) - 1999990"  # Computed off the loop, before the request.
    connection.execute(
        f"INSERT INTO t VALUES ({key}, 1); UPDATE t SET v = v + 1 WHERE id = 10;"
        f"UPDATE t SET v = v * 10 WHERE id = {key}; UPDATE t SET v = v + 3 WHERE id = 10"
    )
    assert connection.execute("SELECT v FROM t WHERE id = 10").fetchall() == [(23,)]


def test_results_larger_than_a_message_between_nodes(connection):
    connection.execute("CREATE TABLE narrow (shard int, id int, PRIMARY KEY (shard, id))")
    connection.execute("INSERT INTO narrow SELECT 1, generate_series(1, 1000)")
    # With random(), the coordinator needs the values and not only their lengths.
    sum_lengths = (
        "SELECT sum(octet_length(CASE WHEN random() < 2 THEN body END))"
        " FROM (SELECT repeat(md5(id::text), {}) body FROM narrow WHERE shard = 1 LIMIT {}) w"
    )
    for size, row_count in [(320_000, 1000), (256 * MEBIBYTE, 1)]:
        result = connection.execute(sum_lengths.format(size // 32, row_count)).fetchone()
        assert result == (size * row_count,)


def test_the_widest_rows_can_be_read_and_restored(cluster, connection, start_cluster, tmp_path):
    connection.execute(
        "CREATE TABLE wide (id int PRIMARY KEY, body bytea);"
        "INSERT INTO wide SELECT g, repeat(md5(g::text), 9375)::bytea"
        " FROM generate_series(2, 40) g;"
        "INSERT INTO wide VALUES (1, repeat(md5('1'), 1048575)::bytea)"
    )
    list_digests = "SELECT id, md5(body) FROM wide ORDER BY id"
    expected_digests = connection.execute(list_digests).fetchall()
    for suffix in ["", "ORDER BY body", "FOR UPDATE"]:
        rows = connection.execute(f"SELECT id, body FROM wide {suffix}", binary=True)
        digests = sorted((key, hashlib.md5(body).hexdigest()) for key, body in rows)
        assert digests == expected_digests
    run_snapshard("backup", "--url", cluster.get_urls()[0], tmp_path)
    connection.execute("DROP TABLE wide")
    target = start_cluster(groups=1, coordinators=1)
    run_snapshard("restore", "--url", target.get_urls()[0], tmp_path)
    assert target.connect().execute(list_digests).fetchall() == expected_digests


def test_large_requests_wait_for_their_link_and_keep_their_order(cluster, connection):
    connection.execute("CREATE TABLE queued (id int PRIMARY KEY, body bytea, n int)")

    def insert_and_update(key):
        with cluster.connect() as client:
            client.execute(
                f"INSERT INTO queued VALUES ({key}, repeat(random()::text, 400000)::bytea, 1);"
                f"UPDATE queued SET n = n + 1, body = NULL WHERE id = {key}"
            )

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(insert_and_update, range(8)))
    assert connection.execute("SELECT n, body FROM queued").fetchall() == [(2, None)] * 8


def test_large_schema_changes(connection):
    columns = ", ".join(f"c{index} int DEFAULT {index}" for index in range(1599))
    connection.execute(
        f"CREATE SCHEMA many; CREATE TABLE many.wide (id int PRIMARY KEY, {columns});"
        + "".join(f"CREATE TABLE many.t{index} (id int PRIMARY KEY);" for index in range(4000))
    )
    row = connection.execute("INSERT INTO many.wide VALUES (1) RETURNING c1598").fetchone()
    assert row == (1598,)
    connection.execute("DROP SCHEMA many CASCADE")
    assert connection.execute("SELECT FROM pg_tables WHERE schemaname = 'many'").rowcount == 0


def test_a_sort_of_wide_rows_merges_in_several_passes(connection):
    connection.execute("SET work_mem = '64kB'")
    rows = connection.execute(
        "SELECT left(body, 32) FROM (SELECT repeat(md5(g::text), 32768) body"
        " FROM generate_series(1, 40) g ORDER BY 1 LIMIT 30) s"
    )
    digests = sorted(hashlib.md5(b"%d" % number).hexdigest() for number in range(1, 41))
    assert [digest for digest, in rows] == digests[:30]


@pytest.mark.parametrize("source", ["t WHERE id = 1", "generate_series(1, 1) id"])
def test_a_row_of_many_references_to_one_value_is_refused(connection, table, source):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        connection.execute(
            f"SELECT {', '.join(['body'] * 1000)}"
            f" FROM (SELECT repeat(md5(id::text), 100000) body FROM {source} LIMIT 1) w"
        )


def test_an_error_from_a_data_node_is_truncated(connection, table):
    with pytest.raises(psycopg.errors.InvalidTextRepresentation) as error:
        connection.execute("SELECT FROM t WHERE repeat(md5(id::text), 100000)::int = 0")
    assert len(error.value.diag.message_primary) <= 65536


@pytest.mark.parametrize("command", ["SELECT", "DELETE"])
def test_a_statement_is_not_repeated_after_two_primaries_were_lost(start_cluster, command):
    cluster = start_cluster(groups=1, coordinators=1)
    connection = cluster.connect(options="-c statement_timeout=120s")
    connection.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")

    def kill_primary_during_statement():
        name = cluster.wait_for_primary(0)["name"]
        wait_until(lambda: cluster.get_metrics(name)[MEMORY_METRIC] > MEBIBYTE)
        cluster.kill(name)

    with ThreadPoolExecutor() as executor:
        statement = f"{command} FROM t WHERE {ENDLESS_MATCH.format('id')}"
        result = executor.submit(connection.execute, statement)
        kill_primary_during_statement()
        kill_primary_during_statement()
        with pytest.raises(psycopg.errors.SerializationFailure):
            result.result()


def test_a_read_is_repeated_after_every_handover(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    connection = cluster.connect(options="-c statement_timeout=120s")
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(connection.execute, f"SELECT {ENDLESS_COUNT} FROM t WHERE id = 1")
        for _ in range(4):
            member_index = int(cluster.wait_for_primary(0)["name"][-1])
            assert not wait([result], timeout=0.5).done, result.exception()
            cluster.run("switchover", f"data-0-{(member_index + 1) % 3}")
        connection.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            result.result()


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    """One group and one coordinator, with low limits."""
    with run_cluster(tmp_path_factory.mktemp("cluster"), groups=1, coordinators=1) as cluster:
        restart_with_limits(cluster, query_memory_mb=64, spill_limit_mb=32)
        yield cluster


def list_unnamed_files(process_id):
    paths = []
    for descriptor in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            paths.append(Path(os.readlink(descriptor)))
    return [path for path in paths if path.name.startswith("#")]


def test_spill_files_are_in_the_data_directory_and_limited(small_cluster):
    sort = "SELECT repeat('x', 1000) || g FROM generate_series(1, {}) g ORDER BY 1"
    node = small_cluster.get_nodes(role="coordinator")[0]
    connection = small_cluster.connect(options="-c work_mem=1MB")
    with expect_stable_cluster(small_cluster):
        with pytest.raises(psycopg.errors.ConfigurationLimitExceeded):
            connection.execute(sort.format(40_000))
        wait_until(lambda: not list_unnamed_files(node["pid"]))
        with connection.transaction():
            connection.execute(f"DECLARE c CURSOR FOR {sort.format(10_000)}; FETCH c")
            directories = {path.parent for path in list_unnamed_files(node["pid"])}
        assert directories == {small_cluster.directory / "data" / node["name"]}


@pytest.fixture(scope="module")
def numbers(small_cluster):
    small_cluster.connect().execute(
        "CREATE TABLE numbers (id int PRIMARY KEY);"
        "INSERT INTO numbers SELECT generate_series(1, 3000)"
    )


def wait_until_query_memory_is_released(cluster):
    for node in cluster.get_nodes():
        wait_until(lambda: cluster.get_metrics(node["name"])[MEMORY_METRIC] < MEBIBYTE)


@pytest.mark.parametrize("source", ["numbers", "generate_series(1, 3000) id"])
@pytest.mark.parametrize(
    "statement",
    [
        "SELECT cardinality(array_agg(repeat(md5(id::text), 1000))) FROM {}",
        "SELECT count(DISTINCT repeat(md5(id::text), 1000)) FROM {}",
        "SELECT FROM {} WHERE md5(repeat('x', 100000000 + id)) = ''",
        "SELECT FROM {} WHERE split_part(repeat('x', 8000000 + id), 'x', 1) = 'y'",
        "SELECT FROM {} WHERE regexp_count(repeat('x', 8000000 + id), 'x') = 0",
        "SELECT cardinality(array_agg(1e100000 + id)) FROM {}",
        "WITH RECURSIVE c (n) AS (SELECT id FROM {} UNION SELECT n + 3000 FROM c)"
        " SELECT count(*) FROM c",
    ],
)
def test_query_memory_is_limited(small_cluster, numbers, statement, source):
    connection = small_cluster.connect(options="-c work_mem=1GB")
    with expect_stable_cluster(small_cluster), pytest.raises(psycopg.errors.OutOfMemory):
        connection.execute(statement.format(source))
    wait_until_query_memory_is_released(small_cluster)


def test_open_cursors_leave_memory_for_other_transactions(small_cluster, numbers):
    # The data node keeps about 6 MB of sorted rows for each cursor.
    query = "SELECT repeat(md5(id::text), 32) FROM numbers ORDER BY 1"
    connection = small_cluster.connect()
    with expect_stable_cluster(small_cluster), connection.transaction():
        with pytest.raises(psycopg.errors.OutOfMemory):
            for index in range(10):
                with connection.transaction():
                    connection.execute(f"DECLARE c{index} CURSOR FOR {query}; FETCH c{index}")
        assert small_cluster.connect().execute(query).rowcount == 3000
        assert connection.execute("FETCH ALL c0").rowcount == 2999
    wait_until_query_memory_is_released(small_cluster)


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(f"SELECT 1 IN ({'1,' * 200_000}1)", id="many tokens"),
        pytest.param("SELECT 1;" * 40_000, id="many statements"),
        "SELECT jsonb_typeof(('[' || repeat('1,', 1000000) || '1]')::jsonb)",
        "SELECT json_array_length(('[' || repeat('1,', 1000000) || '1]')::json)",
        "SELECT string_to_array(repeat('a', 2000000), NULL) IS NULL",
        "SELECT length(to_char(now(), repeat('-', 1000000)))",
    ],
)
def test_the_memory_of_parsers_is_limited(small_cluster, statement):
    connection = small_cluster.connect()
    with pytest.raises(psycopg.errors.OutOfMemory):
        connection.execute(statement)
    assert connection.execute(f"SELECT 1 IN ({'1,' * 20_000}1)").fetchone() == (True,)
    wait_until_query_memory_is_released(small_cluster)


def test_the_variables_that_savepoints_keep_are_limited(small_cluster):
    with contextlib.closing(small_cluster.connect()) as connection:
        connection.execute("BEGIN; SELECT set_config('a.b', repeat('x', 60000), false)")
        with pytest.raises(psycopg.errors.OutOfMemory):
            connection.execute("SAVEPOINT s; SET a.c = 1;" * 2000)
    wait_until_query_memory_is_released(small_cluster)


def test_the_memory_of_incomplete_input_is_limited(small_cluster, numbers):
    connection = small_cluster.connect()
    with expect_stable_cluster(small_cluster):
        with pytest.raises(psycopg.errors.OutOfMemory):
            with connection.cursor().copy("COPY numbers FROM STDIN") as copy:
                copy.write(b" " * (40 * MEBIBYTE))
        select_length = "SELECT length(%b)"
        assert connection.execute(select_length, [b"x" * MEBIBYTE]).fetchone() == (MEBIBYTE,)
        with pytest.raises(psycopg.OperationalError, match="out of memory"):
            connection.execute(select_length, [b"x" * (20 * MEBIBYTE)])
    wait_until_query_memory_is_released(small_cluster)


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE held SET body = repeat('x', 3000000) WHERE id = {}",
        "SELECT FROM held FOR SHARE",
    ],
)
def test_the_writes_and_locks_of_all_transactions_are_limited(small_cluster, statement):
    connection = small_cluster.connect()
    connection.execute(
        "DROP TABLE IF EXISTS held; CREATE TABLE held (id int PRIMARY KEY, body text);"
        "INSERT INTO held SELECT generate_series(0, 50000)"
    )
    with expect_stable_cluster(small_cluster), contextlib.ExitStack() as stack:
        holders = []
        with pytest.raises(psycopg.errors.OutOfMemory):
            for index in range(10):
                holder = stack.enter_context(contextlib.closing(small_cluster.connect()))
                holder.execute("BEGIN;" + statement.format(index))
                holders.append(holder)
        assert len(holders) >= 2
        connection.execute("INSERT INTO held VALUES (-1)")
        assert holders[0].execute("COMMIT").statusmessage == "COMMIT"
    wait_until_query_memory_is_released(small_cluster)


def test_an_insertion_of_wide_rows_can_exceed_the_memory(small_cluster):
    connection = small_cluster.connect()
    connection.execute("CREATE TABLE loaded (id int PRIMARY KEY, body text)")
    with connection.cursor().copy("COPY loaded FROM STDIN") as copy:
        for key in range(500):
            copy.write_row((key, "x" * 100_000))
    assert connection.execute("SELECT sum(length(body)) FROM loaded").fetchone() == (50_000_000,)


@pytest.mark.parametrize("protocol", ["simple", "pipeline", "prepared"])
def test_expensive_statements_have_their_results(start_cluster, protocol):
    """The plan, its fragment and the jsonb value each exceed the bound of one step on a loop."""
    connection = start_cluster(groups=1, coordinators=1).connect()
    connection.execute(
        "CREATE TABLE t (id int PRIMARY KEY, amount numeric, total int, body jsonb);"
        "INSERT INTO t VALUES (1, 7, 0)"
    )
    amounts = ", ".join(f"{index}e131000" for index in range(1, 12))
    document = f"[{amounts}]"
    increment = "UPDATE t SET total = total + 1 WHERE id = 1"
    multiply = f"UPDATE t SET total = total * 10 WHERE id = 1 AND amount IN (7, {amounts})"
    for expected_total in 11, 121, 1221:
        if protocol == "simple":
            store = f"UPDATE t SET body = '{document}' WHERE id = 1"
            connection.execute(";".join([increment, multiply, store, increment]))
        else:
            with connection.pipeline():
                connection.execute(increment)
                connection.execute(multiply, prepare=protocol == "prepared")
                connection.execute("UPDATE t SET body = %s WHERE id = 1", [document])
                connection.execute(increment)
        row = connection.execute("SELECT total, jsonb_array_length(body) FROM t").fetchone()
        assert row == (expected_total, 11)
        connection.execute(f"CREATE TABLE invalidates_plans_{expected_total} (id int PRIMARY KEY)")


def test_the_query_of_a_ddl_statement_is_limited(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    restart_with_limits(cluster, query_memory_mb=256)
    connection = cluster.connect()
    connection.execute("CREATE TABLE level_0 (id int)")
    for level in range(12):
        connection.execute(
            f"CREATE VIEW level_{level + 1} AS"
            f" SELECT x.id FROM level_{level} x, level_{level} y WHERE x.id = y.id"
        )
    connection.execute(f"CREATE VIEW wide AS SELECT id IN ({'1,' * 50_000}1) FROM level_0")
    with expect_stable_cluster(cluster):
        for kind in "VIEW", "TABLE":
            with pytest.raises(psycopg.errors.OutOfMemory):
                connection.execute(f"CREATE {kind} t AS {' UNION ALL '.join(['TABLE wide'] * 60)}")
        connection.execute("SET statement_timeout = '1s'")
        start_time = time.monotonic()
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("CREATE TABLE t AS TABLE level_12")
        assert time.monotonic() - start_time < 10
