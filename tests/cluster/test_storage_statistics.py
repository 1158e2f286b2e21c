"""The sizes of relations, and the views of the hottest keys and buckets."""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest


def test_sizes_follow_the_rows(cluster, connection):
    connection.execute("""
        CREATE TABLE notes (id int PRIMARY KEY, code text UNIQUE, body text);
        CREATE TABLE copies (body text) DISTRIBUTE BY REPLICATION;
        CREATE VIEW all_notes AS TABLE notes""")
    query = """SELECT pg_relation_size('notes'), pg_table_size('notes'), pg_indexes_size('notes'),
                      pg_relation_size('notes_code_key'), pg_total_relation_size('notes'),
                      pg_total_relation_size('copies'), pg_database_size(current_database())"""
    assert connection.execute(query).fetchone() == (0,) * 7
    connection.execute("""
        INSERT INTO notes SELECT n, lpad(n::text, 200), repeat('x', 800)
        FROM generate_series(1, 20000) n;
        INSERT INTO copies VALUES (repeat('x', 5000))""")
    expected = pytest.approx((20e6, 20e6, 4e6, 4e6, 24e6, 5000, 24e6), rel=0.2)
    assert connection.execute(query).fetchone() == expected
    connection.execute("VACUUM FULL")  # Moves the rows from memory to table files.
    cluster.kill(cluster.wait_for_primary(0)["name"])
    assert connection.execute(query).fetchone() == expected
    cluster.run("up")
    assert connection.execute("""SELECT pg_relation_size('all_notes'), pg_relation_size(1),
        pg_relation_size('notes', 'fsm'), pg_relation_size('notes_pkey')""").fetchone() == (
            0, None, 0, 0)
    listing = subprocess.check_output(["psql", cluster.get_urls()[0], "-Xc", r"\dt+ notes"])
    assert b" MB " in listing
    connection.execute("DELETE FROM copies")
    assert connection.execute("SELECT pg_table_size('copies')").fetchone() == (0,)


def test_hot_keys_are_shown_to_the_owner(cluster, connection):
    connection.execute("""
        CREATE TABLE balances (id int, currency text, amount int, PRIMARY KEY (id, currency));
        INSERT INTO balances SELECT generate_series(1, 9), 'EUR', 0;
        CREATE ROLE observer; GRANT SELECT ON balances TO observer""")
    query = """SELECT table_name, key, writes_per_second > 1, locks_per_second > 1
               FROM snapshard_hot_keys ORDER BY key"""
    assert connection.execute(query).fetchall() == []
    is_finished = threading.Event()

    def run_transactions():
        with cluster.connect() as client:
            while not is_finished.is_set():
                client.execute("SELECT FROM balances WHERE id = 8 FOR SHARE;"
                               "UPDATE balances SET amount = amount + 1 WHERE id = 7")

    with ThreadPoolExecutor() as pool:
        load = pool.submit(run_transactions)
        try:
            assert connection.execute(query).fetchall() == [
                ("public.balances", "(7, EUR)", True, False),
                ("public.balances", "(8, EUR)", False, True)]
            candidates = "SELECT reservable_candidates FROM snapshard_hot_keys ORDER BY key"
            assert connection.execute(candidates).fetchall() == [(["amount"],), ([],)]
            connection.execute("SET ROLE observer")
            assert connection.execute(query).fetchall() == []
        finally:
            is_finished.set()
        load.result()


def test_bucket_load_counts_reads_and_writes(cluster, connection):
    connection.execute("""
        CREATE TABLE counters (id int PRIMARY KEY, amount int);
        INSERT INTO counters SELECT generate_series(1, 9), 0;
        CREATE ROLE bucket_observer""")
    query = """SELECT reads_per_second > 0, writes_per_second > 0 FROM snapshard_bucket_load
               WHERE bucket IS NOT NULL ORDER BY 1"""
    is_finished = threading.Event()

    def run_transactions():
        with cluster.connect() as client:
            while not is_finished.is_set():
                client.execute("SELECT amount FROM counters WHERE id = 8")
                client.execute("UPDATE counters SET amount = amount + 1 WHERE id = 7")

    with ThreadPoolExecutor() as pool:
        load = pool.submit(run_transactions)
        try:
            assert connection.execute(query).fetchall() == [(False, True), (True, False)]
        finally:
            is_finished.set()
        load.result()
    assert connection.execute(query).fetchall() == []
    connection.execute("SET ROLE bucket_observer")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute(query)
