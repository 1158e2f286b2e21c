"""Under a partial partition with short outages, a coordinator does not reach a group's new primary for over 10 s. Needs root.

Severity: hang
Trigger: ordinary faults. One of three coordinators receives nothing from one data host, and every 4 s loses all node packets for 1.1 s.
  A second group's primary then moves to that data host. With --control, there are no outages.
Promise: G8, P5
Expected: writes resume within 10 s, through the third host that carries the coordinator's other links to that host.
Got: some event loops commit nothing for 12 to 18 s.
Cause: each late answer marks the host as congested for up to 8 s. A new channel then may probe no shared forwarder (exempt_count is 0 in
  Channel::ProbeSharedForwarders(), and HasRemoteTrunk() is false for a local relay). The input of the established forwarded channels keeps
  RoutingNetwork::AreSharedRoutesSlow() true, so AdmitFallbackRoutes() returns nothing (47e08472). Only the partitioned routes are probed.
Repeats: 3 of 4 runs; control 0 of 2; 7fa759d 0 of 2.
"""

import contextlib
import threading
import time

import psycopg

import links_support
import support
from links_support import HOSTS

COORDINATOR_HOSTS = HOSTS[3:6]  # A primary that most coordinators cannot reach would hand over.
EVENT_LOOP_COUNT = 6  # Each has its own congestion state.
SWITCHOVER_COUNT = 7
MAX_WRITE_DELAY_S = 12


def repeat_outages(stop_event):
    while not stop_event.wait(3):
        links_support.drop_node_packets(COORDINATOR_HOSTS[0], 1.1)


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


def count_blocked_clients(success_times):
    start_time = time.monotonic()
    while min(success_times.values()) < start_time and time.monotonic() < start_time + MAX_WRITE_DELAY_S:
        time.sleep(0.05)
    return sum(success_time < start_time for success_time in success_times.values())


def reproduce(is_control):
    with links_support.start_multi_host_cluster(2, COORDINATOR_HOSTS, event_loop_count=EVENT_LOOP_COUNT) as cluster:
        support.connect(cluster.urls[0]).execute("CREATE TABLE entries (id int)")
        commit_times = start_clients(cluster.urls[0], "INSERT INTO entries SELECT generate_series(1, 20)")
        for key in range(1, 6):  # Some of these are in group 0, whose primary stays on HOSTS[0].
            start_clients(cluster.urls[0], f"SELECT FROM entries WHERE id = {key} LIMIT 1")
        time.sleep(2)
        links_support.add_filter_rule(COORDINATOR_HOSTS[0], f"ip saddr {HOSTS[0]} drop")
        stop_event = threading.Event()
        if is_control:
            stop_event.set()
        outage_thread = threading.Thread(target=repeat_outages, args=(stop_event,))
        outage_thread.start()
        try:
            time.sleep(9)
            for _ in range(SWITCHOVER_COUNT):
                cluster.run_command("switchover", "data-1-2")  # On HOSTS[0].
                if blocked_count := count_blocked_clients(commit_times):
                    return [f"{blocked_count} of {EVENT_LOOP_COUNT} clients committed nothing for {MAX_WRITE_DELAY_S} s after a switchover"]
                cluster.run_command("switchover", "data-1-0")
                time.sleep(3)
            return []
        finally:
            stop_event.set()
            outage_thread.join()


support.run_reproduction(reproduce)
