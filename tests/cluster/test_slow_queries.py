"""pg_stat_statements, EXPLAIN ANALYZE and the log of slow statements."""

import re

import psycopg
import pytest

from support.cluster import wait_until

STATEMENTS = "SELECT query, calls, rows FROM pg_stat_statements WHERE query LIKE %s"


@pytest.fixture(scope="module", autouse=True)
def create_schema(cluster):
    cluster.connect().execute("""
        CREATE EXTENSION IF NOT EXISTS pg_stat_statements;
        CREATE TABLE items (id int PRIMARY KEY, name text);
        INSERT INTO items SELECT g, 'item ' || g FROM generate_series(1, 30000) g;
        CREATE ROLE analyst LOGIN PASSWORD 'analyst-password'""")


def test_calls_on_all_coordinators_and_in_both_protocols_share_one_row(cluster, connection):
    connection.execute("SELECT pg_stat_statements_reset()")
    for index in range(8):
        with cluster.connect(index % 2) as session:
            session.execute(f"SELECT name  /* {index} */ FROM items\nWHERE id <= {index}")
            session.execute("SELECT name FROM items WHERE id <= %s", [1])
    assert connection.execute(STATEMENTS, ["SELECT name%"]).fetchall() == [
        ("SELECT name FROM items WHERE id <= $1", 16, sum(range(8)) + 8)]
    cluster.connect(1).execute("SELECT pg_stat_statements_reset()")
    assert connection.execute(STATEMENTS, ["SELECT name%"]).fetchall() == []


def test_each_statement_of_a_script_has_its_own_times(connection):
    connection.execute("SELECT pg_sleep(0.01); SELECT pg_sleep(0.05);"
                       " DELETE FROM items WHERE id < 0")
    calls, total, minimum, maximum, mean, deviation = connection.execute(
        "SELECT calls, total_exec_time, min_exec_time, max_exec_time, mean_exec_time,"
        " stddev_exec_time FROM pg_stat_statements WHERE query = 'SELECT pg_sleep($1)'").fetchone()
    assert calls == 2 and minimum >= 9 and maximum >= 49
    assert (total, mean, deviation) == pytest.approx(
        (minimum + maximum, total / 2, (maximum - minimum) / 2), abs=1e-3)
    assert connection.execute(STATEMENTS, ["DELETE%"]).fetchall() == [
        ("DELETE FROM items WHERE id < $1", 1, 0)]


def test_text_is_visible_only_to_its_role_and_superusers(cluster, connection):
    connection.execute("ALTER ROLE analyst PASSWORD 'analyst-password'")
    assert connection.execute(STATEMENTS, ["ALTER ROLE%"]).fetchall() == [
        ("ALTER ROLE analyst PASSWORD $1", 1, 0)]
    analyst = cluster.connect(user="analyst", password="analyst-password")
    analyst.execute("SELECT 'literal' AS own")
    assert set(analyst.execute(
        "SELECT rolname, query, queryid IS NULL FROM pg_stat_statements"
        " JOIN pg_roles ON oid = userid")) == {
        ("analyst", "SELECT $1 AS own", False), ("snapshard", "<insufficient privilege>", True)}
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        analyst.execute("SELECT pg_stat_statements_reset()")


@pytest.mark.parametrize("padding_size, max_entry_count", [(0, 2000), (3000, 350)])
def test_eviction_keeps_the_statements_with_the_most_time(
        connection, padding_size, max_entry_count):
    connection.execute("SELECT pg_stat_statements_reset()")
    connection.execute("SELECT pg_sleep(0.2)")
    padding = "+id" * (padding_size // 30) + ", name" * (padding_size * 9 // 60)
    connection.execute(";".join(
        f"SELECT id{padding} AS c{index} FROM items LIMIT 0"
        for index in range(max_entry_count + 100)))
    (entry_count,) = connection.execute("SELECT count(*) FROM pg_stat_statements").fetchone()
    assert max_entry_count / 2 < entry_count <= max_entry_count
    assert connection.execute(STATEMENTS, ["SELECT pg_sleep%"]).fetchall()


def test_explain_analyze_counts_and_times_the_nodes_of_fragments(connection):
    query = "SELECT id, name FROM items WHERE id % 3 <> 0"
    lines = [line for (line,) in connection.execute(f"EXPLAIN ANALYZE {query}")]
    nodes = [re.search(r"(\w+).*\(actual rows=(\d+) loops=(\d+) time=([\d.]+) ms", line).groups()
             for line in lines[:-1]]
    assert [node[:3] for node in nodes] == [
        ("Remote", "20000", "1"), ("Filter", "20000", "3"), ("Table", "30000", "3")]
    assert float(nodes[1][3]) >= float(nodes[2][3]) > 0
    assert re.fullmatch(r"Execution Time: [\d.]+ ms", lines[-1])
    plan = connection.execute(f"EXPLAIN (ANALYZE, TIMING OFF, SUMMARY OFF) {query}").fetchall()
    assert "actual" in plan[0][0] and "time" not in str(plan).lower()


def test_explain_analyze_counts_pipelined_writes(connection):
    with connection.transaction(force_rollback=True):
        plan = connection.execute(
            "EXPLAIN ANALYZE INSERT INTO items SELECT generate_series(-5000, -1)").fetchall()
    assert re.search(r"Insert on items \(actual rows=5000 loops=5000", str(plan)), plan


def test_a_slow_statement_is_logged_after_its_client_has_gone(cluster, connection):
    session = cluster.connect(1)
    session.execute("SET log_min_duration_statement = 0")
    session.pgconn.send_query(b"SELECT pg_sleep(600) AS abandoned")
    wait_until(lambda: connection.execute(
        "SELECT 1 FROM pg_stat_activity WHERE query LIKE '%AS abandoned'").fetchall())
    session.close()
    wait_until(lambda: re.search(r"slow statement, ended with its connection: .* AS abandoned",
                                 cluster.read_log("coordinator-1")))


def test_a_burst_of_slow_statements_is_logged_in_part_and_counted(cluster):
    def is_count_logged():
        session.execute("SELECT pg_sleep(0.001) AS burst;" * 60)
        return "further statements were slow" in cluster.read_log("coordinator-0")

    with cluster.connect(0) as session:
        session.execute("SET log_min_duration_statement = 1")
        wait_until(is_count_logged)
        (call_count,) = session.execute("SELECT calls FROM pg_stat_statements"
                                        " WHERE query LIKE '%AS burst'").fetchone()
    assert 20 <= cluster.read_log("coordinator-0").count("slow statement") < call_count
