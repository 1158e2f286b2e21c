"""Joins follow the sizes of their tables, without ANALYZE."""

import re
import time

from support.cluster import wait_until

JOIN = "SELECT count(*) FROM first_table JOIN second_table USING (value)"


def insert_rows(connection, table, first_id, last_id):
    connection.execute(
        f"INSERT INTO {table} SELECT g, g FROM generate_series({first_id}, {last_id}) g"
    )


def explain_query(connection, query):
    return "\n".join(line for (line,) in connection.execute(f"EXPLAIN {query}"))


def count_tasks(connection, query):
    plan = explain_query(connection, f"ANALYZE {query}")
    return max(map(int, re.findall(r"loops=(\d+)", plan)), default=0)


def get_hashed_table(connection):
    assert connection.execute("EXECUTE count_matches").fetchone()[0] > 0
    return re.findall(r"Scan on (\w+)", explain_query(connection, "EXECUTE count_matches"))[-1]


def test_prepared_join_hashes_the_smaller_table_after_growth(connection):
    for table, row_count in [("first_table", 10), ("second_table", 5000)]:
        connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, value int)")
        insert_rows(connection, table, 1, row_count)
    connection.execute(f"PREPARE count_matches AS {JOIN}")
    for expected_table in ["first_table", "second_table"]:
        deadline = time.monotonic() + 90
        while get_hashed_table(connection) != expected_table:
            assert time.monotonic() < deadline, f"the join does not hash {expected_table}"
            time.sleep(0.1)
        if expected_table == "first_table":
            insert_rows(connection, "first_table", 11, 30000)


def test_latest_rows_of_one_owner_use_the_indexes(connection):
    connection.execute(
        """
        CREATE TABLE currencies (id int PRIMARY KEY, code text) DISTRIBUTE BY REPLICATION;
        CREATE TABLE accounts (id int PRIMARY KEY, owner_id int);
        CREATE TABLE payments (id int PRIMARY KEY, account_id int, currency_id int, day int);
        CREATE INDEX by_owner ON accounts (owner_id);
        CREATE INDEX by_account ON payments (account_id, day)
        """
    )
    query = (
        "SELECT p.id, code FROM accounts a JOIN payments p ON p.account_id = a.id"
        " JOIN currencies c ON c.id = currency_id WHERE owner_id = 7 ORDER BY day DESC"
    )
    for payment_count in [0, 50000]:
        insert_rows(connection, "accounts", 1, payment_count // 10)
        insert_rows(connection, "payments", 1, payment_count)
        connection.execute("ANALYZE")
        for suffix in ["", " LIMIT 20"]:
            plan = explain_query(connection, query + suffix)
            assert re.findall(r"using (\w+)", plan)[:2] == ["by_owner", "by_account"], plan


def test_partitioned_table_is_measured_and_divided_among_tasks(connection):
    connection.execute(
        "CREATE TABLE entries (id int, month int, PRIMARY KEY (id, month))"
        " PARTITION BY LIST (month)"
    )
    for month in range(40):
        connection.execute(
            f"CREATE TABLE entries_{month} PARTITION OF entries FOR VALUES IN ({month})"
        )
    query = "SELECT count(*), sum(id) FROM entries"
    connection.execute("SET min_parallel_table_rows = 20000")
    assert "Parallel" not in explain_query(connection, query)
    connection.execute("INSERT INTO entries SELECT g, g / 5000 FROM generate_series(0, 99999) g")
    connection.execute("ANALYZE")
    for condition, ids in [("true", range(100000)), ("month = 3", range(15000, 20000))]:
        filtered_query = f"{query} WHERE {condition}"
        wait_until(lambda: count_tasks(connection, filtered_query) >= 24)
        assert connection.execute(filtered_query).fetchone() == (len(ids), sum(ids))


def test_partial_index_does_not_displace_the_ranges_of_an_or(connection):
    connection.execute(
        """
        CREATE TABLE orders (id int PRIMARY KEY, amount int, day int, state text);
        CREATE INDEX amount_index ON orders (amount, day);
        CREATE INDEX ON orders (state) WHERE amount > 0;
        INSERT INTO orders SELECT g, g, g, 'open' FROM generate_series(0, 9) g"""
    )
    query = "SELECT id FROM orders WHERE amount < 1 OR amount > 5"
    assert explain_query(connection, query).count("amount_index") == 2
    assert sorted(connection.execute(query)) == [(0,), (6,), (7,), (8,), (9,)]
