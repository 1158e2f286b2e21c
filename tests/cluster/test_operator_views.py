"""The views that tell an operator who waits and who holds."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import pause_processes, wait_until
from support.wallet import create_accounts


def test_lock_waits_name_both_sessions(cluster, connection):
    create_accounts(connection)
    holder, waiter = cluster.connect(0, autocommit=False), cluster.connect(1)
    update = "UPDATE accounts SET balance = 0 WHERE id = 1"
    holder.execute(update)
    query = "SELECT table_name, waiter_pid, holder_pid FROM snapshard_lock_waits"
    with ThreadPoolExecutor() as executor:
        blocked_update = executor.submit(waiter.execute, update)
        try:
            rows = wait_until(lambda: connection.execute(query).fetchall())
        finally:
            holder.rollback()
        blocked_update.result()
    assert rows == [("public.accounts", waiter.info.backend_pid, holder.info.backend_pid)]
    assert connection.execute(query).fetchall() == []


@pytest.mark.parametrize("key_type, key_text", [
    ("bigint", "-70000"), ("text", "a\x01 é"), ("numeric", "-120.5"), ("numeric", "0.003"),
    ("boolean", "t"), ("date", "2027-01-08"), ("timestamptz", "1999-01-08 07:00:00+00"),
    ("uuid", "00010203-0405-0607-0809-0a0b0c0d0e0f"),
])
def test_lock_waits_show_the_key_to_roles_that_may_select(cluster, connection, key_type, key_text):
    connection.execute(f"""
        DROP TABLE IF EXISTS keyed; DROP ROLE IF EXISTS writer;
        CREATE TABLE keyed (key {key_type}, line int, PRIMARY KEY (key, line));
        CREATE ROLE writer; GRANT INSERT ON keyed TO writer""")
    holder, waiter = cluster.connect(0, autocommit=False), cluster.connect(1)
    insertion = ("INSERT INTO keyed VALUES (%s, 300)", [key_text])
    holder.execute(*insertion)
    query = "SELECT row_key FROM snapshard_lock_waits"
    with ThreadPoolExecutor() as executor:
        blocked_insertion = executor.submit(waiter.execute, *insertion)
        try:
            rows = wait_until(lambda: connection.execute(query).fetchall())
            connection.execute("SET ROLE writer")
            assert connection.execute(query).fetchall() == [(None,)]
        finally:
            holder.rollback()
        blocked_insertion.result()
    assert rows == [(f"(key, line)=({key_text}, 300)",)]


def test_lock_waits_hide_the_key_from_roles_that_may_not_use_the_schema(cluster, connection):
    connection.execute("""
        CREATE SCHEMA restricted; CREATE TABLE restricted.cards (number text PRIMARY KEY);
        CREATE ROLE reader; GRANT SELECT ON restricted.cards TO reader; SET ROLE reader""")
    holder, waiter = cluster.connect(0, autocommit=False), cluster.connect(1)
    insertion = "INSERT INTO restricted.cards VALUES ('4111')"
    holder.execute(insertion)
    query = "SELECT row_key FROM snapshard_lock_waits"
    with ThreadPoolExecutor() as executor:
        blocked_insertion = executor.submit(waiter.execute, insertion)
        try:
            assert wait_until(lambda: connection.execute(query).fetchall()) == [(None,)]
            cluster.connect().execute("GRANT USAGE ON SCHEMA restricted TO reader")
            assert connection.execute(query).fetchall() == [("(number)=(4111)",)]
        finally:
            holder.rollback()
        blocked_insertion.result()
    connection.execute("RESET ROLE; DROP SCHEMA restricted CASCADE")


def test_the_oldest_snapshot_is_first(cluster, connection):
    sessions = [cluster.connect(index, autocommit=False) for index in (1, 0)]
    for session in sessions:
        session.execute("SELECT pg_sleep(0.05)")
    rows = connection.execute("SELECT pid, age_ms FROM snapshard_snapshots").fetchall()
    assert [row[0] for row in rows] == [each.info.backend_pid for each in (*sessions, connection)]
    assert rows[0][1] >= 100


def test_prepared_transactions_are_listed_while_another_group_is_out(start_cluster):
    cluster = start_cluster(groups=2, coordinators=1)
    observer = cluster.connect()
    create_accounts(observer)
    writer = cluster.connect(autocommit=False)
    writer.execute("UPDATE accounts SET balance = 0")
    transaction_id = writer.execute("SELECT pg_current_xact_id()::text").fetchone()[0]
    # Without its standbys, the primary of group 1 cannot vote.
    standby_pids = [node["pid"] for node in cluster.get_nodes(group=1, state="standby")]
    query = "SELECT xid::text FROM snapshard_prepared_transactions WHERE group_id = 0"
    pause_processes(standby_pids)
    writer.pgconn.send_query(b"COMMIT")
    wait_until(lambda: (transaction_id,) in observer.execute(query).fetchall())

    warnings = []
    observer.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    wait_until(lambda: observer.execute(query).fetchall() == [] and warnings)
    assert "group 1 is unreachable" in warnings[0]
