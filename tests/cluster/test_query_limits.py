"""Statements that would take unbounded time, memory or disk in the planner or the executor."""

import contextlib
import os
from pathlib import Path

import psycopg
import pytest

from support.cluster import run_cluster, wait_until
from support.stability import expect_stable_cluster

ENDLESS_COUNT = "(SELECT count(*) FROM generate_series(1, 1e15::int8 + t.v))"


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


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    """One group and one coordinator, with low limits."""
    with run_cluster(tmp_path_factory.mktemp("cluster"), groups=1, coordinators=1) as cluster:
        cluster.run("down")
        config = cluster.config_file.read_text()
        cluster.config_file.write_text(config.replace("spill_limit_mb = 0", "spill_limit_mb = 32"))
        cluster.run("up")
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
