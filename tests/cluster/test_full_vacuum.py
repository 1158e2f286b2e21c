"""VACUUM FULL removes deleted values from the files of real nodes."""

import secrets
import threading
from pathlib import Path

import psycopg
import pytest


def find_values(cluster, values):
    """Returns the names of the files that have one of `values`."""
    names = set()
    for node in cluster.get_nodes():
        for path in Path(node["data_dir"]).rglob("*"):
            try:
                contents = path.read_bytes() if path.is_file() else b""
            except FileNotFoundError:
                continue
            # A block omits the prefix that a key shares with the previous one.
            if any(value[8:24].encode() in contents for value in values):
                names.add(path.name)
    return names


def test_no_file_keeps_a_deleted_value(start_cluster):
    cluster = start_cluster(coordinators=1, event_loops=1)
    connection = cluster.connect()
    # Random text does not compress. The first value is the highest key of its store.
    kept, *deleted = ["z" + secrets.token_urlsafe(24) for _ in range(8)]
    deleted[0] = "~" + deleted[0]
    connection.execute(f"""
        CREATE TABLE dropped AS SELECT '{deleted[1]}' AS pan;
        CREATE TABLE codes (day int, cvv text) PARTITION BY LIST (day);
        CREATE TABLE first_codes PARTITION OF codes FOR VALUES IN (1);
        INSERT INTO codes VALUES (1, '{deleted[2]}');
        CREATE TABLE holders (id int PRIMARY KEY, name text UNIQUE, cvv text);
        INSERT INTO holders VALUES (1, '{deleted[3]}', '{deleted[4]}');
        CREATE TABLE cards (pan text PRIMARY KEY);
        INSERT INTO cards VALUES ('{kept}'), ('{deleted[0]}')""")
    connection.execute("VACUUM FULL")
    assert any(name.startswith("MANIFEST") for name in find_values(cluster, deleted[:1]))
    assert all(find_values(cluster, [value]) for value in deleted[:5])
    connection.execute(f"INSERT INTO cards VALUES ('{deleted[5]}')")
    connection.execute(f"""BEGIN;
        INSERT INTO cards SELECT n || '{deleted[6]}' FROM generate_series(1, 20000) n; ROLLBACK""")
    connection.execute(f"""
        DROP TABLE dropped; ALTER TABLE codes DROP cvv; UPDATE holders SET name = 'erased';
        ALTER TABLE holders DROP cvv; DELETE FROM cards WHERE pan <> '{kept}'""")
    connection.execute("VACUUM (FULL, ANALYZE) codes, holders")
    assert find_values(cluster, deleted) == set()

    cluster.kill(*(node["name"] for node in cluster.get_nodes()))
    cluster.run("up")
    assert cluster.connect().execute("SELECT * FROM cards, codes, holders").fetchall() == [
        (kept, 1, 1, "erased")]
    cluster.run("verify")


def test_it_reports_its_obstacle_and_can_be_canceled(cluster, connection):
    with cluster.connect(1, autocommit=False) as report:
        report.execute("SELECT 1")
        notices = []

        def cancel_at_notice(notice):
            notices.append(notice.message_primary)
            threading.Thread(target=connection.cancel).start()

        connection.add_notice_handler(cancel_at_notice)
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("VACUUM FULL")
        assert "an older snapshot is in use" in notices[0]

        connection.execute("CREATE ROLE visitor; CREATE TABLE visits (id int); SET ROLE visitor")
        connection.remove_notice_handler(cancel_at_notice)
        connection.execute("VACUUM FULL visits")  # It skips the table, and so waits for nothing.
        connection.execute("RESET ROLE")
        connection.execute("VACUUM (FULL false)")
        with pytest.raises(psycopg.errors.ActiveSqlTransaction):
            connection.execute("DELETE FROM visits; VACUUM FULL")
