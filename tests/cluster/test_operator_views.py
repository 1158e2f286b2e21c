"""The views that tell an operator who waits and who holds."""

from concurrent.futures import ThreadPoolExecutor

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
