"""Statements that would take unbounded time in the planner or the executor."""

import psycopg
import pytest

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
