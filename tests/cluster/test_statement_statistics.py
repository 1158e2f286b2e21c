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


def test_counts_show_a_missing_and_an_unused_index(cluster, connection):
    connection.execute("""
        CREATE TABLE cards (id int PRIMARY KEY, owner_id int, code int);
        INSERT INTO cards SELECT g, g, g FROM generate_series(1, 500) g;
        CREATE INDEX by_owner ON cards (owner_id);
        CREATE INDEX unused_index ON cards (id, code);
        CREATE FUNCTION count_cards() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM cards';
        CREATE ROLE stranger""")
    connection.execute("SELECT pg_stat_reset(), pg_stat_statements_reset()")
    for index in range(2):
        with cluster.connect(index) as client:
            client.execute("SELECT id FROM cards WHERE code + 0 = 7")
            client.execute("SELECT id FROM cards WHERE owner_id = 7")
            client.execute("SELECT count_cards()")
            # These overlap.
            client.execute(f"UPDATE cards SET code = 0 WHERE id = 7; "
                           f"DELETE FROM cards WHERE id IN ({10 + index}, {20 + index}); "
                           f"INSERT INTO cards VALUES ({10 + index}), ({20 + index})")
    statements = connection.execute("""
        SELECT rows_read / calls, groups_asked / calls FROM pg_stat_statements
        WHERE query ~ '^(SELECT|UPDATE).*cards' ORDER BY query""").fetchall()
    assert statements == [(500, 3), (500, 3), (1, 3), (1, 1)]
    query = """SELECT seq_scan, seq_tup_read, idx_tup_fetch, n_tup_ins, n_tup_upd, n_tup_del,
                      n_live_tup BETWEEN 400 AND 600
               FROM pg_stat_user_tables WHERE relname = 'cards'"""
    assert connection.execute(query).fetchall() == [(12, 2000, 8, 4, 2, 4, True)]
    assert connection.execute("""
        SELECT indexrelname, idx_scan > 0, idx_tup_read FROM pg_stat_user_indexes
        WHERE relname = 'cards' ORDER BY 1""").fetchall() == [
        ("by_owner", True, 2), ("cards_pkey", True, 6), ("unused_index", False, 0)]
    connection.execute("SET ROLE stranger")
    assert connection.execute(query).fetchall() == [(*6 * [None], True)]
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute("SELECT pg_stat_reset()")


def test_counts_include_delegated_calls(connection):
    connection.execute("""
        CREATE TABLE wallets (id int PRIMARY KEY, balance int);
        INSERT INTO wallets VALUES (1, 0);
        CREATE FUNCTION add_twice(k int) RETURNS void LANGUAGE plpgsql AS $$
          DECLARE result int;
          BEGIN
            UPDATE wallets SET balance = balance + 1 WHERE id = k RETURNING balance INTO result;
            UPDATE wallets SET balance = result + 1 WHERE id = k;
          END $$""")
    connection.execute("SET default_transaction_isolation = 'read committed'")
    for _ in range(20):
        connection.execute("SELECT add_twice(1)")
    query = "SELECT n_tup_upd FROM pg_stat_user_tables WHERE relname = 'wallets'"
    assert connection.execute(query).fetchall() == [(40,)]
