"""Correlated subqueries use indexes and batches, so their work is linear in the outer rows."""

import re

import psycopg
import pytest

SCHEMA = """
CREATE TABLE orders (store int, id int, customer int, PRIMARY KEY (store, id));
CREATE TABLE lines (store int, order_id int, line int, PRIMARY KEY (store, order_id, line));
CREATE INDEX by_customer ON orders (store, customer);
CREATE TABLE merchants (id int PRIMARY KEY, region int);
CREATE TABLE payments (id int PRIMARY KEY, merchant_id int, day int, reference int UNIQUE);
CREATE INDEX ON payments (merchant_id);
INSERT INTO merchants SELECT g, g % 7 FROM generate_series(1, 500) g;
INSERT INTO payments SELECT g, g % 500, g % 365, 2 * g FROM generate_series(1, 2000) g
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


def test_limit_uses_the_longest_prefix_that_has_the_order(connection):
    query = "SELECT * FROM orders WHERE store = 1 AND customer = 2 ORDER BY id DESC LIMIT 1"
    assert "Backward using by_customer" in explain_query(connection, query)


@pytest.mark.parametrize(
    "statement",
    ["UPDATE merchants m SET region = r.successor FROM", "DELETE FROM merchants m USING"],
)
def test_modification_reads_a_replicated_table_in_its_only_request(connection, statement):
    with connection.transaction(force_rollback=True):
        connection.execute(
            "CREATE TABLE regions (id int PRIMARY KEY, successor int) DISTRIBUTE BY REPLICATION"
        )
        plan = explain_query(
            connection,
            f"{statement} unnest(ARRAY[1, 2]) k, regions r WHERE m.id = k AND r.id = m.region",
        )
    assert plan.count("Remote") == 1, plan


@pytest.mark.parametrize(
    "condition",
    [
        "(SELECT count(*) FROM payments p JOIN merchants o ON o.id = day"
        " WHERE merchant_id = m.id) > 0",
        "(SELECT region FROM payments p JOIN merchants o ON o.id = day WHERE p.id = m.id + 1) > 0",
        "EXISTS (SELECT FROM payments JOIN merchants ON region = day WHERE merchant_id = m.id)",
        "EXISTS (SELECT FROM merchants WHERE region = m.region"
        " AND NOT EXISTS (SELECT FROM payments WHERE day = m.id))",
        "(SELECT count(*) FROM payments p JOIN merchants o ON o.id = p.id"
        " WHERE merchant_id = m.id) > 0",
        "EXISTS (SELECT FROM payments WHERE reference = m.id)",
        "NOT EXISTS (SELECT FROM payments WHERE reference = m.id AND day > region)",
        "(SELECT day FROM payments WHERE reference = m.id) > 0",
        "EXISTS (SELECT FROM payments p WHERE p.id = m.id AND random() < 2)",
    ],
)
def test_correlated_subquery_sends_no_request_per_row(connection, condition):
    plan = explain_query(connection, f"SELECT count(*) FROM merchants m WHERE {condition}")
    assert 0 < sum(map(int, re.findall(r"requests=(\d+)", plan))) < 100, plan


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT day FROM merchants m LEFT JOIN payments ON reference = m.id",
        "UPDATE merchants m SET region = region + 0 * day FROM payments WHERE reference = m.id + 0",
        "SELECT day FROM merchants m"
        " LEFT JOIN (SELECT DISTINCT merchant_id, day FROM payments) p ON merchant_id = m.id",
        "SELECT days FROM merchants m LEFT JOIN (SELECT merchant_id, string_agg(day::text, ',')"
        " days FROM payments GROUP BY 1) p ON merchant_id = m.id",
    ],
)
def test_join_sends_no_request_per_row(connection, statement):
    plan = explain_query(connection, statement)
    assert 0 < sum(map(int, re.findall(r"requests=(\d+)", plan))) < 100, plan
