"""A coordinator that starts, commits a notification and crashes within 250 ms loses it, and the listeners stay connected.

Severity: promise
Trigger: ordinary fault
Promise: F13. docs/applications.md: if a notification is lost in a failure, listeners are disconnected with 57P01.
Expected: the listener gets the notification or 57P01.
Got: neither, although the transaction has committed.
Cause: the listener's coordinator probes an unreachable peer every 250 ms, and the peer opened its own link only after the commit.
Control: the coordinator does not crash.
"""

import select
import signal
import threading
import time

import psycopg

import support

TRIAL_COUNT = 8


def connect_at_startup(url):
    deadline = time.monotonic() + 30
    while True:
        try:
            return support.connect(url)
        except psycopg.OperationalError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.002)


def run_trial(cluster, trial_index, is_control):
    """Returns whether a committed notification was lost without a disconnection."""
    [manager] = cluster.get_nodes(role="manager", state="primary")
    for node in cluster.get_nodes(name="coordinator-1"):
        if node["pid"]:
            cluster.send_signal(node, signal.SIGKILL)
    support.wait_until(lambda: cluster.get_nodes(name="coordinator-1", pid=None))
    time.sleep(0.3 + 0.25 * trial_index / TRIAL_COUNT)
    listener = support.connect(cluster.urls[0])
    listener.execute("LISTEN jobs")
    starter = threading.Thread(target=cluster.run_command, args=("start", "coordinator-1"), kwargs={"check": False})
    starter.start()
    sender = connect_at_startup(cluster.urls[1])
    [coordinator] = cluster.get_nodes(name="coordinator-1")
    sender.execute(f"BEGIN; INSERT INTO jobs VALUES ({trial_index}); NOTIFY jobs")
    # The paused manager records the commit after the crash.
    cluster.send_signal(manager, signal.SIGSTOP)
    sender.pgconn.send_query(b"COMMIT")
    time.sleep(0.04)
    if not is_control:
        cluster.send_signal(coordinator, signal.SIGKILL)
    cluster.send_signal(manager, signal.SIGCONT)
    starter.join()
    if select.select([listener.fileno()], [], [], 3)[0]:
        return False
    return support.fetch_value(listener, f"SELECT count(*) FROM jobs WHERE id = {trial_index}") == 1


def reproduce(is_control):
    with support.start_cluster(group_count=1, event_loop_count=1) as cluster:
        support.connect(cluster.urls[0]).execute("CREATE TABLE jobs (id int PRIMARY KEY)")
        if any(run_trial(cluster, trial_index, is_control) for trial_index in range(TRIAL_COUNT)):
            return ["a transaction with a notification has committed, and the listener has got nothing for 3 s"]
        return []


support.run_reproduction(reproduce)
