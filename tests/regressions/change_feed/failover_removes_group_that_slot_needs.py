"""If a leaving group changes its primary while the manager commits slowly, `remove-group` stops waiting for a replication slot and deletes the log with its unconfirmed transactions.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare fault
Promise: R2; change-feed.md: a slot "survives failovers, restarts and resizes", and `cluster remove-group` waits for it; src/changelog, 8 and 9.
Expected: `remove-group` keeps waiting, and the consumer receives all insertions when it returns.
Got: after a restart of the group's primary during a manager stall of 0.35 s, `remove-group` succeeds and deletes the data directories. The
  consumer then waits forever for that group and gets no error, and wal_status stays "reserved".
Cause: src/datanode/slot_hold_keeper.cc:19. A new primary has no confirmed_version until its first heartbeat reply, and CompleteHeartbeat() takes
  that for "no slot". The manager ignores the heartbeat that registers the term. But if its reply takes over 250 ms, the primary reconnects
  and sends another, which reports no pending work. The replicated hold's is_active should decide, or the manager should check its own slots.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import signal
import subprocess
import time

import feed_support
import support

ROW_COUNT = 20


def restart_primary(cluster, pause_s):
    """Stops the primary of group 1, while the manager cannot commit for pause_s."""
    [primary] = cluster.get_nodes(group=1, state="primary")
    standbys = cluster.get_nodes(role="manager", state="standby") if pause_s else []
    for standby in standbys:
        cluster.send_signal(standby, signal.SIGSTOP)
    cluster.send_signal(primary, signal.SIGTERM)
    time.sleep(pause_s)
    for standby in standbys:
        cluster.send_signal(standby, signal.SIGCONT)


def reproduce(is_control):
    violations = []
    with support.start_cluster(event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE PUBLICATION feed FOR TABLE orders")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        for order_id in range(ROW_COUNT):
            connection.execute("INSERT INTO orders VALUES (%s)", [order_id])

        removal = subprocess.Popen([cluster.binary, "cluster", "remove-group", "--dir", cluster.directory], stdout=subprocess.DEVNULL)
        try:
            assert support.wait_until(lambda: "waits for a replication slot" in cluster.run_command("resize").stdout)
            for pause_s in [0.35, 0.45, 0.6, 0.4, 0.7, 0.5]:
                time.sleep(1)
                restart_primary(cluster, 0 if is_control else pause_s)
                if support.wait_until(lambda: removal.poll() is not None, timeout_s=3):
                    break
                cluster.run_command("up", check=False)
            if removal.poll() is not None:
                violations.append(f"remove-group exited with {removal.returncode}, although the slot has confirmed no insertion")
            try:
                changes = feed_support.Consumer(cluster.urls[1]).read_committed_changes(connection)
                if len(changes) != ROW_COUNT:
                    violations.append(f"the consumer received {len(changes)} of {ROW_COUNT} insertions")
            except Exception as error:
                status = support.fetch_value(connection, "SELECT wal_status FROM pg_replication_slots")
                violations.append(f"the consumer failed with {error!r}, and wal_status is {status}")
        finally:
            removal.kill()
    return violations


support.run_reproduction(reproduce)
