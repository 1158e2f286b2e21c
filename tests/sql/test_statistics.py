"""Statistics and the values of parameters choose the plans of a large table."""

import re

import psycopg
import pytest

from support.cluster import wait_until

ROW_COUNT = 30000


def explain_query(connection, query, parameters=None):
    return "\n".join(line for (line,) in connection.execute(f"EXPLAIN {query}", parameters))


def list_indexes(connection, query, parameters=None):
    return re.findall(r"using (\w+)", explain_query(connection, query, parameters))


def estimate_rows(connection, query):
    return int(re.search(r"estimated rows=(\d+)", explain_query(connection, query))[1])


def wait_for_sample(connection, table):
    wait_until(lambda: "estimated" in explain_query(connection, f"SELECT FROM {table}"))


@pytest.fixture
def orders(connection):
    connection.execute(f"""
        DROP TABLE IF EXISTS orders CASCADE;
        CREATE TABLE orders (id int PRIMARY KEY, region int, customer_id int, day int, state text);
        INSERT INTO orders SELECT g, 1, CASE WHEN g % 2 = 0 THEN 0 WHEN g > 9 THEN g % 5000 END,
            g / 30, CASE WHEN g % 10000 = 0 THEN 'open' ELSE 'paid' END
        FROM generate_series(1, {ROW_COUNT}) g;
        CREATE INDEX by_region ON orders (region);
        CREATE INDEX by_customer ON orders (customer_id);
        CREATE INDEX by_day ON orders (day);
        CREATE INDEX open_orders ON orders (id) WHERE state = 'open'""")
    wait_for_sample(connection, "orders")
    return connection


def test_estimates_and_indexes_follow_the_values(orders):
    for condition, row_count, indexes in [
        ("region = 1", ROW_COUNT, []),
        ("customer_id = 0", ROW_COUNT / 2, []),
        ("region = 1 AND customer_id = 77", 6, ["by_customer"]),
        ("customer_id = 0 AND day = 500", 15, ["by_day"]),
        ("day BETWEEN 100 AND 109", 300, ["by_day"]),
        ("day > 100", 27000, []),
        ("customer_id IS NOT NULL", ROW_COUNT, []),
    ]:
        query = f"SELECT state FROM orders WHERE {condition}"
        assert list_indexes(orders, query) == indexes, condition
        assert row_count / 4 <= estimate_rows(orders, query) <= row_count * 4, condition


def test_enable_seqscan_off_forces_an_unselective_index(orders):
    query = "SELECT state FROM orders WHERE region = 1"
    for value, indexes in [("false", ["by_region"]), ("on", [])]:
        orders.execute(f"SET enable_seqscan = {value}")
        assert list_indexes(orders, query) == indexes


def test_each_execution_gets_the_plan_for_its_parameters(orders):
    query = ("SELECT count(*) FROM orders "
             "WHERE state = %(state)s AND (%(id)s::int IS NULL OR customer_id = %(id)s)")
    for state, customer_id, indexes, row_count in 2 * [
        ("open", None, ["open_orders"], 3),
        ("paid", None, [], ROW_COUNT - 3),
        ("paid", 77, ["by_customer"], 6),
        ("paid", 0, [], ROW_COUNT / 2 - 3),
    ]:
        parameters = {"state": state, "id": customer_id}
        assert list_indexes(orders, query, parameters) == indexes, parameters
        assert orders.execute(query, parameters, prepare=True).fetchone() == (row_count,)


def test_analyze_replaces_the_sample_of_every_coordinator(cluster, orders):
    query = "SELECT state FROM orders WHERE region = 1"
    with cluster.connect(1) as other_connection:
        other_connection.execute("UPDATE orders SET region = id")
        other_connection.execute("ANALYZE orders")
    wait_for_sample(orders, "orders")
    assert list_indexes(orders, query) == ["by_region"]
    assert estimate_rows(orders, query) < 20


def test_sample_follows_a_growing_table(connection):
    connection.execute("CREATE TABLE events (id int PRIMARY KEY, kind int)")
    connection.execute("CREATE INDEX by_kind ON events (kind)")
    query = "SELECT id FROM events WHERE kind = 1"
    assert list_indexes(connection, query) == ["by_kind"]
    connection.execute("INSERT INTO events SELECT g, 1 FROM generate_series(1, 5000) g")
    wait_until(lambda: not list_indexes(connection, query))


@pytest.mark.parametrize("restriction, relation", [
    ("CREATE VIEW own_orders AS SELECT * FROM orders WHERE id = region; "
     "GRANT SELECT ON own_orders TO {role}", "own_orders"),
    ("GRANT SELECT ON orders TO {role}; ALTER TABLE orders ENABLE ROW LEVEL SECURITY; "
     "CREATE POLICY own ON orders USING (id = region)", "orders"),
], ids=["view", "policy"])
def test_plan_reveals_no_hidden_value(orders, restriction, relation):
    role = f"reader_of_{relation}"
    orders.execute(f"CREATE ROLE {role}")
    orders.execute(restriction.format(role=role))

    def list_plans():
        return {re.sub(r"(customer_id =|day <) \S+", "", explain_query(
                    orders, f"SELECT id FROM {relation} WHERE {column} {value}"))
                for column in ("customer_id =", "day <") for value in (0, 77, 99999)}

    if relation == "orders":
        assert len(list_plans()) > 2
    orders.execute(f"SET ROLE {role}")
    plans = list_plans()
    assert len(plans) == 2 and all("estimated" in plan for plan in plans)


def test_function_bodies_use_indexes(orders):
    orders.execute("""
        CREATE FUNCTION get_orders(int) RETURNS SETOF orders LANGUAGE sql STABLE
            AS 'SELECT * FROM orders WHERE region = $1';
        CREATE FUNCTION is_recent(day int) RETURNS boolean LANGUAGE sql AS 'SELECT day > 995';
        CREATE FUNCTION get_slot(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 % 7919';
        CREATE INDEX by_slot ON orders (get_slot(id))""")
    for query, index in [
        ("SELECT state FROM get_orders(1) WHERE id = 42", "orders_pkey"),
        ("SELECT state FROM orders WHERE is_recent(day)", "by_day"),
        ("SELECT state FROM orders WHERE get_slot(id) = 5", "by_slot"),
    ]:
        assert list_indexes(orders, query) == [index], query


def test_expansion_of_a_recursive_function_ends(connection):
    connection.execute("""
        CREATE FUNCTION count_down(n int) RETURNS SETOF int LANGUAGE sql STABLE AS
            'SELECT n UNION ALL SELECT c FROM (SELECT n - 1 m WHERE n > 0) s, count_down(m) c'""")
    assert connection.execute("SELECT sum(c) FROM count_down(7) c").fetchone() == (28,)


def test_expanded_function_needs_its_privilege(cluster, orders):
    orders.execute("""
        CREATE FUNCTION list_days() RETURNS SETOF int LANGUAGE sql STABLE
            AS 'SELECT day FROM orders';
        CREATE ROLE caller;
        GRANT SELECT ON orders TO caller""")
    with cluster.connect(1) as caller:
        caller.execute("SET ROLE caller")
        assert "orders" in explain_query(caller, "SELECT FROM list_days()")
        caller.execute("BEGIN; SELECT 1")
        orders.execute("REVOKE EXECUTE ON FUNCTION list_days FROM PUBLIC")
        for _ in range(2):  # Under the earlier snapshot, and under a new one.
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                caller.execute("SELECT FROM list_days() LIMIT 1")
            caller.execute("ROLLBACK")


def test_frequency_of_a_term_chooses_between_a_gin_index_and_a_table_scan(connection):
    connection.execute(f"""
        CREATE TABLE documents (id int PRIMARY KEY, body jsonb);
        INSERT INTO documents SELECT g, jsonb_build_object('kind', g % 2, 'reference', g)
        FROM generate_series(1, {ROW_COUNT}) g;
        CREATE INDEX by_body ON documents USING gin (body)""")
    wait_for_sample(connection, "documents")
    for operand, indexes, row_count in [('{"kind": 1}', [], ROW_COUNT // 2), ("{}", [], ROW_COUNT),
                                        ('{"kind": 1, "reference": 29001}', ["by_body"], 1)]:
        query = "SELECT id FROM documents WHERE body @> %s"
        assert list_indexes(connection, query, [operand]) == indexes
        assert connection.execute(query, [operand], prepare=True).rowcount == row_count


@pytest.mark.parametrize("query, pattern", [
    ("SELECT id FROM orders WHERE state = 'open' OR id IN (SELECT day FROM orders WHERE id < 99) "
     "ORDER BY day, state LIMIT 5", "Incremental Sort"),
    ("SELECT b.id FROM orders a JOIN orders b ON b.customer_id = a.id WHERE a.day = 7 "
     "ORDER BY b.id DESC LIMIT 5", r"(?s)Lookup Join.*Partial Limit.*Backward using by_customer"),
    ("SELECT b.id FROM orders a JOIN orders b ON b.id = a.day WHERE a.state = 'open' "
     "ORDER BY b.id LIMIT 5", "merged by day"),
    ("SELECT id FROM orders a WHERE day = 7 AND EXISTS (SELECT FROM orders b JOIN orders c "
     "ON c.day = b.id WHERE b.customer_id = a.id)", "Batched Semi Join"),
    ("SELECT b.id FROM orders a JOIN orders b ON b.id = a.id OR b.customer_id = a.id "
     "WHERE a.day = 7", r"Remote Lookup Join on all.*\n(.*\n)*.*Append"),
    ("SELECT * FROM (SELECT id, dense_rank() OVER (ORDER BY day) FROM orders) ranks "
     "WHERE dense_rank < 3", r"(?s)Limit: peer groups.*using by_day"),
])
def test_page_or_batch_is_planned(orders, query, pattern):
    assert re.search(pattern, explain_query(orders, query))


def test_page_merges_the_entries_of_a_global_index(orders):
    orders.execute("CREATE UNIQUE INDEX by_reference ON orders ((id * 7))")
    query = "SELECT id FROM orders ORDER BY id * 7 DESC LIMIT 3"
    assert list_indexes(orders, query) == ["by_reference"]
    assert "Sort" not in explain_query(orders, query)
    assert orders.execute(query).fetchall() == [(ROW_COUNT - index,) for index in range(3)]
