"""After a network outage of 0.7 s, the coordinators of a host with a packet rate limit stop committing, and do not recover. Needs root.

Open: see the known issues in README.md.
Severity: hang
Trigger: ordinary fault
Promise: P5, G8
Expected: the load needs about 280 of the 400 packets/s that the host may receive, so writes resume within 10 s of the outage.
Got: no commit for 27 to 45 of the 45 s. In one traced run the host opens 250 connections/s and is sent 3,500 packets/s; its manager
sessions expire, clients get 08007 and 57P03, and primaries hand over 20 times. 12 groups with 800 packets/s did recover.
Cause: each stalled channel probes the direct route and all forwarders every 0.5 s, with new random forwarders, no backoff and no limit per
loop (src/routing/channel.cc:148-181). Each probe opens a TLS trunk, whose handshake and heartbeats displace the packets of the working trunks.
Repeats: 3 of 3 runs (2 of 3 with 500 packets/s); control 0 of 2.
"""

import itertools
import threading
import time

import psycopg

import links_support
import support

COORDINATOR_HOST = links_support.HOSTS[3]
OBSERVATION_TIME_S = 45


def run_writer(url, first_id, commit_times):
    account_ids = itertools.cycle(range(first_id, first_id + 100))
    while True:
        try:
            with support.connect(url) as connection:
                for account_id in account_ids:
                    connection.execute(f"UPDATE accounts SET balance = balance + 1 WHERE id = {account_id}")
                    commit_times.append(time.monotonic())
                    time.sleep(0.5)
        except psycopg.Error:
            time.sleep(0.5)


def reproduce(is_control):
    with links_support.start_multi_host_cluster(group_count=21, coordinator_hosts=[COORDINATOR_HOST] * 4) as cluster:
        support.connect(cluster.urls[0]).execute(
            "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts SELECT id, 0 FROM generate_series(0, 799) id")
        commit_times = []
        for index in range(8):
            threading.Thread(target=run_writer, args=(cluster.urls[index // 2], 100 * index, commit_times), daemon=True).start()
            time.sleep(0.2)
        time.sleep(10)  # The unused trunks of the start close.
        links_support.add_filter_rule(
            COORDINATOR_HOST, f"ip saddr != {links_support.CLIENT_HOST} limit rate over 400/second burst 100 packets drop")
        time.sleep(5)
        if not is_control:
            links_support.drop_node_packets(COORDINATOR_HOST, duration_s=0.7)
        start_time = time.monotonic()
        time.sleep(OBSERVATION_TIME_S)
        times = [start_time, *sorted(commit_time for commit_time in commit_times if commit_time > start_time), time.monotonic()]
        outage_s = max(end - start for start, end in itertools.pairwise(times))
        expiry_count = len(links_support.find_log_lines(cluster, "expiring the session"))
        return [f"no client committed for {outage_s:.0f} of {OBSERVATION_TIME_S} s; {expiry_count} session expiries"] if outage_s > 10 else []


support.run_reproduction(reproduce)
