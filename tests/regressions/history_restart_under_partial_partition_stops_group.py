"""While the link between two of three hosts is down, one restart of a standby on the third host stops its group, although all nodes run.

Open: see the known issues in README.md.
Severity: hang
Trigger: rare fault
Promise: P5, G8
Expected: writes resume within 10 s of the standby's start: it reaches both peers, so the group has a connected majority.
Got: no write commits in the 25 s after the start. The group has no primary, and the restarted member stays "recovering".
Cause: the primary steps down while its only reachable standby is down, and has the longest log. src/replication/raft_election.cc:88
requires two votes of recovered members or all three, the restarted member recovers only from a primary, and
src/routing/routing_network.cc:34 never forwards the third member's vote.
Repeats: 4 of 4 runs; control 0 of 2.
"""

import signal
import threading
import time

import psycopg

import history_support
import support


def run_writer(url, commit_times):
    while True:
        try:
            with support.connect(url) as connection:
                while True:
                    connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
                    commit_times.append(time.monotonic())
                    time.sleep(0.02)
        except psycopg.Error:
            time.sleep(0.1)


def reproduce(is_control):
    with history_support.start_multi_host_cluster(group_count=1) as cluster:
        primary = cluster.get_nodes(group=0, state="primary")[0]
        partitioned_standby, restarted_standby = cluster.get_nodes(group=0, state="standby")
        third_host = cluster.get_host(restarted_standby["name"])
        url, commit_times = cluster.get_url(third_host), []
        support.connect(url).execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)")
        threading.Thread(target=run_writer, args=(url, commit_times), daemon=True).start()
        if not is_control:
            cluster.filter_link(cluster.get_host(primary["name"]), cluster.get_host(partitioned_standby["name"]), "drop")
        time.sleep(6)
        if commit_times[-1] < time.monotonic() - 1:
            raise RuntimeError("writes stopped before the restart")
        cluster.send_signal(restarted_standby, signal.SIGKILL)
        time.sleep(3)
        cluster.run_on_host(third_host, "start", restarted_standby["name"])
        start_time = time.monotonic()
        has_resumed = support.wait_until(lambda: commit_times[-1] > start_time, timeout_s=25)
        outage_s = time.monotonic() - start_time
        states = {node["name"]: node["state"] for node in cluster.get_nodes(group=0)}
        return [] if outage_s <= 10 else [f"no commit for {outage_s:.0f} s after the start (resumed: {has_resumed}); states: {states}"]


support.run_reproduction(reproduce)
