"""PostgreSQL's own consumers of the change feed, and slots under failures."""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.change_feed import FeedConnection, FeedError, format_lsn, read_current_lsn
from support.cluster import reserve_cluster, wait_until
from support.postgresql import PROGRAM_DIRECTORY
from support.wallet import create_accounts, read_totals, run_transfers


def collect_totals(url, stop_event):
    totals = set()
    with psycopg.connect(url, autocommit=True) as connection:
        while not stop_event.wait(0.002):
            totals.add(read_totals(connection))
    return totals


def test_a_subscriber_has_a_constant_total_across_failovers_and_resizes(
        tmp_path, postgresql_url, postgresql_connection):
    subscriber = postgresql_connection
    expected_totals = create_accounts(subscriber)
    subscriber.execute("TRUNCATE accounts")
    stop_event = threading.Event()
    with reserve_cluster(tmp_path, groups=3) as cluster, ThreadPoolExecutor() as executor:
        cluster.run("up", "--groups", 2, "--event-loops", 2, "--port", cluster.first_port)
        try:
            with run_transfers(cluster) as load:
                cluster.connect().execute("CREATE PUBLICATION feed FOR ALL TABLES")
                subscriber.execute(f"CREATE SUBSCRIPTION feed CONNECTION '{cluster.get_urls()[0]}' "
                                   "PUBLICATION feed")
                wait_until(lambda: subscriber.execute(
                    "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel").fetchone()[0])
                totals = executor.submit(collect_totals, postgresql_url, stop_event)
                cluster.kill(*(cluster.wait_for_primary(group)["name"] for group in (None, 0, 1)))
                load.wait_for_commits()
                cluster.kill("coordinator-0")
                load.wait_for_commits()
                cluster.run("up")
                cluster.wait_until_recovered()
                cluster.run("add-group")
                cluster.run("remove-group", "--count", 2)
            query = "SELECT * FROM accounts UNION ALL SELECT id, -1 FROM transfers ORDER BY 1, 2"
            expected_rows = cluster.connect().execute(query).fetchall()
            wait_until(lambda: subscriber.execute(query).fetchall() == expected_rows)
        finally:
            stop_event.set()
        assert totals.result() == {expected_totals}
        subscriber.execute("DROP SUBSCRIPTION feed")
        assert cluster.connect().execute("TABLE pg_replication_slots").fetchall() == []


def test_pg_recvlogical_continues_after_a_restart(start_cluster):
    cluster = start_cluster(coordinators=1)

    def run_receiver(*arguments):
        return subprocess.check_output([PROGRAM_DIRECTORY / "pg_recvlogical", "--slot=feed",
                                        "--dbname", cluster.get_urls()[0], *arguments], timeout=60)

    def receive_changes():
        return run_receiver("--start", "--no-loop", "--file=-", "--option=proto_version=1",
                            "--option=publication_names=feed",
                            "--endpos", format_lsn(read_current_lsn(cluster.connect())))

    cluster.connect().execute("CREATE TABLE t (note text); CREATE PUBLICATION feed FOR TABLE t")
    run_receiver("--create-slot", "--plugin=pgoutput")
    cluster.connect().execute("INSERT INTO t VALUES ('first')")
    assert b"first" in receive_changes()
    cluster.connect().execute("INSERT INTO t VALUES ('second')")
    cluster.run("down")
    cluster.run("up")
    output = receive_changes()
    assert b"second" in output and b"first" not in output
    run_receiver("--drop-slot")


def test_only_the_slot_of_a_dead_consumer_is_invalidated(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    cluster.run("down")
    text = cluster.config_file.read_text()
    cluster.config_file.write_text(text.replace("slot_backlog_mb = 4096", "slot_backlog_mb = 32"))
    cluster.run("up")
    connection = cluster.connect()
    connection.execute("CREATE TABLE t (id int, note text); CREATE PUBLICATION feed FOR TABLE t")
    for name in ["dead", "feed"]:
        connection.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [name])
    lost_slots = "SELECT slot_name FROM pg_replication_slots WHERE wal_status = 'lost'"
    with FeedConnection(cluster.get_urls()[0]) as feed:
        feed.start_stream()

        def write_and_list_lost_slots():
            connection.execute("INSERT INTO t VALUES (1, repeat('x', 1000000))")
            [transaction] = feed.read_transactions(read_current_lsn(connection))
            feed.confirm_lsn(transaction.end_lsn)
            return connection.execute(lost_slots).fetchall()

        assert wait_until(write_and_list_lost_slots) == [("dead",)]
        assert connection.execute("SELECT count(*) FROM t").fetchone()[0] >= 24
        assert write_and_list_lost_slots() == [("dead",)]
        feed.stop_stream()
        with pytest.raises(FeedError, match='55000: cannot read from logical replication slot "d'):
            feed.start_stream("dead")
    wait_until(lambda: cluster.get_metrics("manager-0")["snapshard_manager_lost_slots"] == 1)
    wait_until(lambda: cluster.get_metrics("data-0-1")["snapshard_data_slot_backlog_ratio"] < 0.6)
