"""pg_stat_statements, and the times of EXPLAIN ANALYZE."""

import re

import psycopg
import pytest


def test_totals_cover_all_coordinators_and_respect_roles(cluster, connection):
    connection.execute("CREATE EXTENSION pg_stat_statements")
    connection.execute("CREATE ROLE observer")
    for index in range(4):
        with cluster.connect(index % 2) as client:
            client.execute(f"SELECT pg_sleep(0.01), 'secret'  FROM generate_series(0, {index})")
    query = """SELECT query, calls, rows, total_exec_time >= 100, min_exec_time >= 10
               FROM pg_stat_statements WHERE query LIKE '%pg_sleep%'"""
    assert connection.execute(query).fetchall() == [
        ("SELECT pg_sleep($1), $2 FROM generate_series($3, $4)", 4, 10, True, True)]
    connection.execute("SET ROLE observer")
    assert connection.execute(query).fetchall() == []
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute("SELECT pg_stat_statements_reset()")
    connection.execute("RESET ROLE; SELECT pg_stat_statements_reset()")
    assert connection.execute(query).fetchall() == []


def test_explain_analyze_reports_elapsed_time(connection):
    (root_line,) = connection.execute("EXPLAIN ANALYZE SELECT pg_sleep(0.05)").fetchone()
    assert float(re.search(r"actual time=([\d.]+) ms", root_line)[1]) >= 40
