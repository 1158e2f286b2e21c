"""Records whose fields are similar cost no type check, whatever else the statement constructs."""

import pytest


@pytest.mark.parametrize("query", [
    "SELECT count(DISTINCT (id, note)), {} FROM pairs",
    "SELECT a.id, {} FROM pairs a JOIN pairs b ON a = b",
    "SELECT r, {} FROM (SELECT a FROM pairs a UNION SELECT (1, 'a'::text)) s (r) ORDER BY r"])
def test_an_unrelated_record_adds_no_operator(query, cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS pairs (id int, note text)")
        plan = str(connection.execute("EXPLAIN " + query.format("ROW(now())")).fetchall())
    assert "Window" not in plan and "COALESCE" not in plan, plan
