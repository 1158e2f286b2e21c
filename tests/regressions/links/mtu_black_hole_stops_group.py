"""A data primary whose host loses full-sized packets keeps its role, and its group stops. Needs root.

Severity: hang
Trigger: rare fault
Promise: P5, G4
Expected: a standby takes over and writes resume within 10 s, as when the host loses all packets (the control).
Got: no commit for 14 s, or for all 20 s of the fault. In the other runs a standby took over after 1.5 s and 8 s.
Cause: probes and heartbeats are small, so they pass on each new connection, which
  then stalls at its first large packet. The primary therefore counts as reachable.
Repeats: 3 of 5 runs; control 0 of 1; 45c4b11 3 of 5.
"""

import itertools
import threading
import time

import links_support
import support
from commit_support import run_query_string

FAULT_DURATION_S = 20
INSERT_QUERY = "INSERT INTO entries SELECT md5(random()::text) FROM generate_series(1, 20)"
LARGE_RESULT_QUERY = "SELECT body FROM documents; INSERT INTO entries VALUES ('')"  # Its log entry is small.


def run_inserts(url, query, commit_times):
    connection = support.connect(url)
    while not connection.closed:
        if run_query_string(connection, query).sqlstate is None:
            commit_times.append(time.monotonic())
        time.sleep(0.02)


def check_outage(query, mtu, is_control):
    hosts = links_support.HOSTS
    with links_support.start_multi_host_cluster(group_count=1, coordinator_hosts=hosts[3:6], manager_hosts=hosts[3:6], mtu=mtu) as cluster:
        support.connect(cluster.urls[0]).execute(
            "CREATE TABLE entries (reference text); CREATE TABLE documents (body text); INSERT INTO documents VALUES (repeat('x', 10000))")
        commit_times = []
        for url in cluster.urls * 4:
            threading.Thread(target=run_inserts, args=(url, query, commit_times), daemon=True).start()
        time.sleep(3)
        faulty_host = cluster.get_host(cluster.get_nodes(role="data", state="primary")[0]["name"])
        action = "drop" if is_control else f"meta length > {mtu - 100} drop"
        for host in hosts[:6]:
            links_support.add_filter_rule(host, action if host == faulty_host else f"ip saddr {faulty_host} {action}")
        time.sleep(FAULT_DURATION_S)
        outage_s = max(end - start for start, end in itertools.pairwise([*commit_times, time.monotonic()]))
        print(f"outage_s={outage_s:.1f}", *links_support.find_log_lines(cluster, "hands over"))
        return [f"no INSERT committed for {outage_s:.0f} s"] if outage_s > 10 else []


def reproduce(is_control):
    cases = [(INSERT_QUERY, 1500), (LARGE_RESULT_QUERY, 1500), (LARGE_RESULT_QUERY, 9000)]
    return [violation for query, mtu in cases for violation in check_outage(query, mtu, is_control)]


support.run_reproduction(reproduce)
