"""Joins follow the sizes of their tables, without ANALYZE."""

import re
import time

JOIN = "SELECT count(*) FROM first_table JOIN second_table USING (value)"


def insert_rows(connection, table, first_id, last_id):
    connection.execute(
        f"INSERT INTO {table} SELECT g, g FROM generate_series({first_id}, {last_id}) g"
    )


def explain_query(connection, query):
    return "\n".join(line for (line,) in connection.execute(f"EXPLAIN {query}"))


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
