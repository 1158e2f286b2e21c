"""A coordinator that crashes during the commit of its first NOTIFY loses it, and no listener is told.

Severity: promise
Trigger: rare fault
Promise: Q1
Expected: the listener gets the notification or is disconnected, as in the control, where the coordinator has published before.
Got: the transaction commits, and the listener receives nothing.
Cause: notifications are not part of the commit record, and a listener's coordinator watched only links that had carried one.
"""

import select
import signal
import time

import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=2, event_loop_count=1) as cluster:
        listener, sender = (support.connect(url) for url in cluster.urls)
        listener.execute("CREATE TABLE jobs (id int PRIMARY KEY); LISTEN jobs")
        if is_control:
            sender.execute("NOTIFY other_channel")
        sender.execute("BEGIN; INSERT INTO jobs VALUES (1); NOTIFY jobs")
        backups = [node for node in cluster.get_nodes() if "manager" in node["name"] and node["state"] != "primary"]
        (coordinator,) = cluster.get_nodes(name="coordinator-1")
        for node in backups:
            cluster.send_signal(node, signal.SIGSTOP)
        time.sleep(0.05)
        sender.pgconn.send_query(b"COMMIT")
        time.sleep(0.1)
        cluster.send_signal(coordinator, signal.SIGKILL)
        for node in backups:
            cluster.send_signal(node, signal.SIGCONT)
        is_listener_informed = bool(select.select([listener.fileno()], [], [], 5)[0])
        is_committed = support.fetch_value(support.connect(cluster.urls[0]), "SELECT count(*) FROM jobs") == 1
        return ["the listener has received nothing"] if is_committed and not is_listener_informed else []


support.run_reproduction(reproduce)
