"""A prepared first statement starts before its snapshot is known, which must never show."""

import contextlib

import psycopg
import pytest

from support.cluster import run_cluster, wait_until

REPEAT_COUNT = "snapshard_coordinator_repeated_first_statements_total"
LOCK_ROW = "SELECT n FROM t WHERE id = 1 FOR UPDATE"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), event_loops=1) as shared_cluster:
        yield shared_cluster


def run_prepared(connection, statement):
    try:
        return connection.execute(statement, prepare=True).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


# Each step is a change through one coordinator, and the statement's result on the other one.
@pytest.mark.parametrize(
    ("statement", "steps"),
    [
        (LOCK_ROW, [("UPDATE t SET n = 1", [(1,)]), ("UPDATE t SET n = 0", [(0,)])]),
        (LOCK_ROW, [("DELETE FROM t", []), ("INSERT INTO t VALUES (1, 0)", [(0,)])]),
        (
            "UPDATE t SET n = 0 WHERE id = 1 AND n = 1 RETURNING id",
            [("UPDATE t SET n = 1", [(1,)]), ("UPDATE t SET n = 2", [])],
        ),
        (
            "DELETE FROM t WHERE id > 1 RETURNING id",
            [("INSERT INTO t VALUES (2, 0)", [(2,)]), ("INSERT INTO t VALUES (3, 0)", [(3,)])],
        ),
        (
            "INSERT INTO t VALUES (1, 0) RETURNING id",
            [("DELETE FROM t", [(1,)]), ("UPDATE t SET n = 1", "23505")],
        ),
        (
            "UPDATE t SET n = 5 WHERE id = 1 RETURNING n",
            [
                ("ALTER TABLE t ADD CONSTRAINT small CHECK (n < 5) NOT VALID", "23514"),
                ("ALTER TABLE t DROP CONSTRAINT small", [(5,)]),
            ],
        ),
    ],
)
def test_sees_what_another_coordinator_has_just_committed(cluster, connection, statement, steps):
    connection.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, n int)")
    connection.execute("INSERT INTO t VALUES (1, 0)")
    initial_count = cluster.get_metrics("coordinator-1")[REPEAT_COUNT]

    def run_steps_until_repeated():
        for change, expected in steps * 10:
            for _ in range(4):  # Only a busy coordinator keeps IDs ahead of use.
                other.execute("SELECT 1")
            connection.execute(change)
            assert run_prepared(other, statement) == expected
        return cluster.get_metrics("coordinator-1")[REPEAT_COUNT] >= initial_count + 20

    with contextlib.closing(cluster.connect(1)) as other:
        wait_until(run_steps_until_repeated)
