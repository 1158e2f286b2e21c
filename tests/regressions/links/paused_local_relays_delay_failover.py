"""If both relays of a coordinator's host are paused with the primaries, its writes resume much later than the failover. Needs root.

Severity: hang (regression since 7fa759d)
Trigger: rare fault. One host is paused for 7 s. Then one member of each group and another coordinator are paused, among them both
  relays of the tested coordinator's host. With --control, one of these relays keeps running.
Promise: P5
Expected: writes resume within 3 s, as at 7fa759d. The script allows 5 s, and the promise 10 s.
Got: an event loop commits nothing for 5.5 to 11.6 s. Under random load and similar pauses, 13.7 and 14.3 s.
Cause: only direct and fallback routes remain. RoutingNetwork::AdmitFallbackRoutes() keeps a paused forwarder for 5 s and can draw it again,
  and connects to none for a manager link, which is abandoned after 0.25 s. A paused peer consumes the one direct probe per 2 s.
Repeats: 18 of 18 runs, 4 of them over 10 s; control 0 of 2; 7fa759d 0 of 5.
"""

import contextlib
import os
import signal
import threading
import time

import psycopg

import links_support
import support
from links_support import HOSTS

EVENT_LOOP_COUNT = 6
MAX_WRITE_DELAY_S = 5


def repeat_query(connection, query, success_times):
    while not connection.closed:
        with contextlib.suppress(psycopg.Error):
            start_time = time.monotonic()
            connection.execute(query)
            success_times[connection] = start_time
        time.sleep(0.05)


def start_clients(url, query):
    """Repeats `query` on each event loop. Returns a map from each connection to the start time of its last successful query."""
    success_times = {support.connect(url): 0 for _ in range(EVENT_LOOP_COUNT)}
    for connection in success_times:
        threading.Thread(target=repeat_query, args=(connection, query, success_times), daemon=True).start()
    return success_times


def send_signals(process_ids, signal_number):
    for process_id in process_ids:
        os.kill(process_id, signal_number)


def reproduce(is_control):
    with links_support.start_multi_host_cluster(3, HOSTS[:3], event_loop_count=EVENT_LOOP_COUNT) as cluster:
        support.connect(cluster.urls[2]).execute("CREATE TABLE entries (id int)")
        primaries = ["manager-2", "data-0-1" if is_control else "data-0-2", "data-1-1", "data-2-2"]
        for name in primaries:
            cluster.run_command("switchover", name)
        commit_times = start_clients(cluster.urls[2], "INSERT INTO entries SELECT generate_series(1, 20)")
        start_clients(cluster.urls[2], "SELECT count(*), pg_sleep(0.5) FROM snapshard_nodes")  # Opens a channel to each node.
        host_process_ids = [cluster.get_process_id(node["name"]) for node in cluster.get_nodes() if cluster.get_host(node["name"]) == HOSTS[0]]
        paused_process_ids = [cluster.get_process_id(name) for name in [*primaries, "coordinator-1"]]
        time.sleep(2)
        send_signals(host_process_ids, signal.SIGSTOP)
        time.sleep(7)
        send_signals(host_process_ids, signal.SIGCONT)
        time.sleep(1.5)
        send_signals(paused_process_ids, signal.SIGSTOP)
        start_time = time.monotonic()
        while min(commit_times.values()) < start_time and time.monotonic() < start_time + 25:
            time.sleep(0.05)
        delay_s = time.monotonic() - start_time
        print(f"write delay: {delay_s:.1f} s")
        return [f"an event loop committed nothing for {delay_s:.1f} s"] if delay_s > MAX_WRITE_DELAY_S else []


support.run_reproduction(reproduce)
