"""After two manager failovers, a stream ends with 55000 "has the positions from X to Y, but not Z", the error of a lost slot, although the slot is intact.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare fault
Promise: R2; change-feed.md: a slot survives failovers, and 55000 means "Drop the slot, and copy the tables again".
Expected: the stream continues, or ends with a transient error such as 55006.
Got: 55000, which the simulator's seed 1201566 also reports. There is no gap: the missing positions were confirmed by the consumer's earlier
  connection, whose paused coordinator stores that confirmation late. In 1 of 7 runs the group had removed them from its log, so the stream got
  58P01, after which ChangeStream::Run() invalidates the intact slot.
Cause: src/manager/slot_server.cc:91. An owner is known only to the manager's primary, so after a failover the earlier owner acquires the slot
  again and advances it. ReadCommits has no owner, so the later stream fails in CheckIsReadable(), line 31, instead of with 55006.
Repeats: 7 of 7 runs; control 0 of 2.
"""

import signal
import time

import psycopg2

import feed_support
import support

TRANSACTION_COUNT = 80


def replace_manager_primary(cluster):
    """Ends the ownership of every slot."""
    [primary] = cluster.get_nodes(role="manager", state="primary")
    cluster.send_signal(primary, signal.SIGKILL)
    assert support.wait_until(lambda: cluster.get_nodes(role="manager", state="primary"))
    cluster.run_command("start", primary["name"])


def reproduce(is_control):
    with support.start_cluster(group_count=1, event_loop_count=1) as cluster:
        first_coordinator, second_coordinator = cluster.get_nodes(role="coordinator")
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE events (payload text); CREATE PUBLICATION feed FOR TABLE events")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        for _ in range(TRANSACTION_COUNT):
            connection.execute("INSERT INTO events SELECT repeat('x', 1000) FROM generate_series(1, 1000)")
        end_lsn = feed_support.parse_lsn(support.fetch_value(connection, "SELECT pg_current_wal_lsn()"))

        first = feed_support.Consumer(cluster.urls[0])
        first.read_transactions(end_lsn)
        cluster.send_signal(first_coordinator, signal.SIGSTOP)
        if not is_control:
            first.cursor.send_feedback(flush_lsn=end_lsn, force=True)
        replace_manager_primary(cluster)
        second = feed_support.Consumer(cluster.urls[1])
        time.sleep(1)
        cluster.send_signal(second_coordinator, signal.SIGSTOP)
        replace_manager_primary(cluster)
        cluster.send_signal(first_coordinator, signal.SIGCONT)
        time.sleep(2)
        first.connection.close()
        cluster.send_signal(second_coordinator, signal.SIGCONT)
        try:
            second.read_transactions(end_lsn)
        except psycopg2.Error as error:
            if error.pgcode != "55006":
                status = support.fetch_value(connection, "SELECT wal_status FROM pg_replication_slots")
                return [f"{error.pgcode}: {str(error).splitlines()[0]}; wal_status is {status}"]
    return []


support.run_reproduction(reproduce)
