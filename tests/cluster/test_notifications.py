"""LISTEN and NOTIFY."""

import select

import psycopg
import pytest


def receive_until(listener, last_payload):
    """Returns the channels and payloads that arrive while the listener sends nothing."""
    received = []
    while not received or received[-1][1] != last_payload:
        if notification := listener.pgconn.notifies():
            received.append((notification.relname.decode(), notification.extra.decode()))
        else:
            assert select.select([listener.fileno()], [], [], 30)[0]
            listener.pgconn.consume_input()
    return received


def run_scenario(listener_url, sender_url):
    with (psycopg.connect(listener_url, autocommit=True) as listener,
          psycopg.connect(sender_url, autocommit=True) as sender):
        for command in (b"LISTEN discarded", b"DISCARD ALL", b"LISTEN jobs; LISTEN ended",
                        b"UNLISTEN ended", b"BEGIN; LISTEN undone; ROLLBACK", b"BEGIN"):
            listener.pgconn.exec_(command)
        sender.execute("NOTIFY discarded; NOTIFY ended; NOTIFY undone; NOTIFY jobs; NOTIFY jobs")
        sender.execute("BEGIN; NOTIFY jobs, 'aborted'; ROLLBACK")
        sender.execute("""BEGIN; SELECT pg_notify('jobs', 'kept'); SAVEPOINT s;
                          NOTIFY jobs, 'undone'; ROLLBACK TO s; COMMIT""")
        sender.execute("""DO $$ BEGIN NOTIFY jobs, 'failed'; RAISE 'error';
                          EXCEPTION WHEN OTHERS THEN PERFORM pg_notify('jobs', 'caught'); END $$""")
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            sender.execute("SELECT pg_notify('jobs', repeat('x', 8000))")
        sender.execute("SELECT pg_notify('jobs', NULL)")
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            sender.execute("SELECT pg_notify(NULL, 'x')")
        listener.pgconn.exec_(b"SELECT pg_sleep(0.1)")
        assert listener.pgconn.notifies() is None
        listener.pgconn.exec_(b"COMMIT")
        for number in range(200):
            sender.execute("SELECT pg_notify('jobs', %s)", [str(number)])
        return receive_until(listener, "199")


@pytest.mark.parametrize("sender_index", [0, 1])
def test_listener_receives_committed_notifications_in_order(cluster, postgresql_url, sender_index):
    urls = cluster.get_urls()
    assert run_scenario(urls[0], urls[sender_index]) == run_scenario(postgresql_url, postgresql_url)


def test_listener_that_stays_in_a_transaction_is_disconnected(cluster, connection):
    listener = cluster.connect()
    listener.execute("LISTEN flood")
    listener.execute("BEGIN")
    for _ in range(5):
        connection.execute(
            "SELECT pg_notify('flood', repeat('x', 7900) || i) FROM generate_series(1, 1000) i")
    assert select.select([listener.fileno()], [], [], 30)[0]
    with pytest.raises(psycopg.OperationalError, match="undelivered notifications"):
        listener.execute("COMMIT")


def test_failure_of_publishing_coordinator_disconnects_only_listeners(start_cluster):
    cluster = start_cluster()
    listener, bystander, sender = cluster.connect(0), cluster.connect(0), cluster.connect(1)
    listener.execute("LISTEN jobs")
    sender.execute("NOTIFY jobs, 'first'")
    receive_until(listener, "first")
    cluster.kill("coordinator-1")
    with pytest.raises(psycopg.OperationalError):
        receive_until(listener, "second")
    bystander.execute("SELECT 1")


def test_notification_with_unknown_outcome_disconnects_listeners(start_cluster):
    cluster = start_cluster(groups=1)
    listeners, sender = [cluster.connect(0), cluster.connect(1)], cluster.connect(1)
    for listener in listeners:
        listener.execute("LISTEN jobs")
    sender.execute("CREATE TABLE jobs (id int PRIMARY KEY)")
    sender.execute("BEGIN; INSERT INTO jobs VALUES (1); NOTIFY jobs, 'first'")
    cluster.kill(*(node["name"] for node in cluster.get_nodes() if "manager" in node["name"]))
    with pytest.raises(psycopg.errors.TransactionResolutionUnknown):
        sender.execute("COMMIT")
    for listener in listeners:
        with pytest.raises(psycopg.OperationalError):
            receive_until(listener, "first")
