"""Correlated subqueries use indexes and batches, so their work is linear in the outer rows."""

import re

import psycopg
import pytest

SCHEMA = """
CREATE TABLE orders (store int, id int, customer int, PRIMARY KEY (store, id));
CREATE TABLE lines (store int, order_id int, line int, PRIMARY KEY (store, order_id, line));
CREATE INDEX by_customer ON orders (store, customer);
CREATE TABLE merchants (id int PRIMARY KEY, region int);
CREATE TABLE payments (id int PRIMARY KEY, merchant_id int, day int);
CREATE INDEX ON payments (merchant_id);
INSERT INTO merchants SELECT g, g % 7 FROM generate_series(1, 500) g;
INSERT INTO payments SELECT g, g % 500, g % 365 FROM generate_series(1, 2000) g
"""


@pytest.fixture(scope="module", autouse=True)
def create_schema(cluster):
    with psycopg.connect(cluster.get_urls()[0], autocommit=True) as connection:
        connection.execute(SCHEMA)


def explain_query(connection, query):
    return "\n".join(line for (line,) in connection.execute(f"EXPLAIN ANALYZE {query}"))


@pytest.mark.parametrize("tables", ["orders o, lines l", "lines l, orders o"])
def test_correlated_join_uses_the_longest_prefixes(connection, tables):
    plan = explain_query(
        connection,
        f"SELECT (SELECT count(*) FROM {tables} WHERE (l.store, l.order_id) = (o.store, o.id)"
        " AND (o.store, o.customer) = (m.region, m.id)) FROM merchants m",
    )
    assert "using by_customer" in plan
    assert re.search(r"using lines_pkey .* order_id = ", plan)


@pytest.mark.parametrize(
    "condition",
    [
        "(SELECT count(*) FROM payments p JOIN merchants o ON o.id = day"
        " WHERE merchant_id = m.id) > 0",
        "(SELECT region FROM payments p JOIN merchants o ON o.id = day WHERE p.id = m.id + 1) > 0",
        "EXISTS (SELECT FROM payments JOIN merchants ON region = day WHERE merchant_id = m.id)",
        "EXISTS (SELECT FROM merchants WHERE region = m.region"
        " AND NOT EXISTS (SELECT FROM payments WHERE day = m.id))",
    ],
)
def test_correlated_subquery_sends_no_request_per_row(connection, condition):
    plan = explain_query(connection, f"SELECT count(*) FROM merchants m WHERE {condition}")
    assert 0 < sum(map(int, re.findall(r"requests=(\d+)", plan))) < 100, plan
