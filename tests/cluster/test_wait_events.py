"""Wait events, pg_blocking_pids() and the views of monitoring agents."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import pause_processes, wait_until

WAIT_QUERY = """SELECT wait_event_type, wait_event, pg_blocking_pids(pid) FROM pg_stat_activity
                WHERE pid = %s"""


def wait_for_event(observer, session, *expected_row):
    process_id = session.info.backend_pid
    wait_until(lambda: observer.execute(WAIT_QUERY, [process_id]).fetchone() == expected_row)


@pytest.fixture
def accounts(connection):
    connection.execute("""DROP TABLE IF EXISTS accounts; CREATE TABLE accounts (id int PRIMARY KEY);
                          INSERT INTO accounts VALUES (1)""")


@pytest.mark.parametrize("level", ["repeatable read", "read committed"])
@pytest.mark.parametrize("held, requested, event", [
    ("TABLE accounts FOR UPDATE", "UPDATE accounts SET id = 1 WHERE id = 1", "transactionid"),
    ("LOCK accounts", "DELETE FROM accounts", "relation"),
    ("DELETE FROM accounts", "TRUNCATE accounts", "relation"),
    ("SELECT pg_advisory_xact_lock_shared(1)", "SELECT pg_advisory_xact_lock(1)", "advisory"),
])
def test_a_waiter_names_its_holder(cluster, connection, accounts, level, held, requested, event):
    holder, waiter = cluster.connect(0), cluster.connect(1)
    waiter.execute(f"SET default_transaction_isolation = '{level}'")
    holder.execute(f"BEGIN; {held}")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(waiter.execute, requested)
        try:
            wait_for_event(connection, waiter, "Lock", event, [holder.info.backend_pid])
            wait_for_event(connection, holder, "Client", "ClientRead", [])
        finally:
            holder.execute("ROLLBACK")
        result.result()
    wait_for_event(connection, waiter, "Client", "ClientRead", [])


def test_activity_is_shown_while_a_group_is_paused(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    observer, sleeper = cluster.connect(), cluster.connect()
    process_ids = [node["pid"] for node in cluster.get_nodes(group=0)]
    with ThreadPoolExecutor() as executor:
        executor.submit(sleeper.execute, "SELECT pg_sleep(600)")
        try:
            wait_for_event(observer, sleeper, None, None, [])
            pause_processes(process_ids)
            wait_for_event(observer, sleeper, None, None, [])
        finally:
            sleeper.cancel()


def test_policies_are_listed_as_in_postgresql(connection, postgresql_connection):
    rows = []
    for session in (connection, postgresql_connection):
        session.execute("""CREATE ROLE teller; CREATE TABLE notes (id int);
            CREATE POLICY everybody ON notes USING (id > 0);
            CREATE POLICY tellers ON notes AS RESTRICTIVE FOR INSERT TO teller
                WITH CHECK (id < 9)""")
        rows.append(session.execute("SELECT * FROM pg_policies ORDER BY policyname").fetchall())
    assert rows[0] == rows[1] and len(rows[0]) == 2


def test_the_views_of_monitoring_agents_follow_the_sessions(cluster, connection, accounts):
    connection.execute("CREATE DATABASE monitored")
    session = cluster.connect(1, dbname="monitored")
    session.execute("SELECT pg_advisory_lock(2)")
    assert connection.execute("""
        SELECT numbackends, (SELECT count(*) FROM pg_locks WHERE database = datid)
        FROM pg_stat_database JOIN pg_stat_database_conflicts USING (datid, datname)
        WHERE datname = 'monitored'""").fetchall() == [(1, 1)]
    assert connection.execute("""
        SELECT name, vartype FROM pg_settings
        WHERE name IN ('max_index_keys', 'row_security', 'work_mem') ORDER BY 1""").fetchall() == [
        ("max_index_keys", "integer"), ("row_security", "bool"), ("work_mem", "string")]
    assert connection.execute("""SELECT pg_wal_lsn_diff(replay_lsn, pg_lsn('0/0'))
                                 FROM pg_stat_replication""").fetchall() == []


def test_index_keys_have_the_operator_classes_of_postgresql(connection, postgresql_connection):
    rows = []
    for session in (connection, postgresql_connection):
        session.execute("""CREATE TYPE state AS ENUM ('new');
            CREATE TABLE orders (id bigint PRIMARY KEY, code varchar(9), state state, tags text[],
                                 details jsonb, placed_at timestamptz);
            CREATE INDEX ON orders (code, state, lower(code), placed_at);
            CREATE INDEX ON orders USING gin (details jsonb_path_ops);
            CREATE INDEX ON orders USING gin (tags)""")
        rows.append(session.execute("""
            SELECT indexrelid::regclass::text, opcname, opcdefault FROM pg_index
            JOIN pg_opclass c ON c.oid = ANY (indclass)
            WHERE indrelid = 'orders'::regclass ORDER BY 1, 2""").fetchall())
    assert rows[0] == rows[1] and len(rows[0]) == 6
