"""A primary that leaves a host with a slow uplink steps down long before its successor is elected. Needs root.

Severity: promise
Trigger: rare fault. Under transfers, the uplink of one of three hosts falls to 100 kbit/s.
Promise: P5, O10
Expected: writes resume within 10 s, because two members of each group and the client's
  coordinator are healthy. With --control, the uplink drops all packets, and they resume within 3 s.
Got: no commit for 10.1 to 17.4 s. The primaries step down after about 5 s, and their groups then have none for up to 11.6 s.
Cause: from reading. Raft::AttemptTransfer() (src/replication/raft_primary.cc) steps down once the last entry and
  the CampaignRequest are queued on the link, not once they have arrived. The appends ahead of that
  request keep arriving, and each restarts the standbys' election timeout (HandleAppendRequest()),
  although their sender can no longer commit them. So the group has no primary until the queue is empty.
Repeats: 6 of 6 runs on 5a984fe; control 0 of 1; 45c4b11 1 of 1. At 200 kbit/s, 1 of 2 runs.
"""

import itertools
import random
import threading
import time

import links_support
import support
from commit_support import format_transfer, run_query_string
from links_support import HOSTS

CLIENT_COUNT = 45
UPLINK_RATE = "100kbit"
ACCOUNTS_PER_CLIENT = 100
MAX_OUTAGE_S = 10
FAULT_DURATION_S = 25
ALL_GROUPS_UPDATE = f"UPDATE accounts SET balance = balance + 1 WHERE id IN {tuple(range(-24, 0))}"


def run_transfers(connection, client_index):
    account_ids = range(client_index * ACCOUNTS_PER_CLIENT, (client_index + 1) * ACCOUNTS_PER_CLIENT)
    while True:
        response = run_query_string(connection, format_transfer(*random.sample(account_ids, 2)))
        time.sleep(0.2 if response.sqlstate else 0.02)


def record_commit_times(connection, commit_times):
    while True:
        if run_query_string(connection, ALL_GROUPS_UPDATE).sqlstate is None:
            commit_times.append(time.monotonic())
        time.sleep(0.05)


def reproduce(is_control):
    slow_host, *healthy_hosts = HOSTS[:3]  # The first has the primaries of the managers and of group 0.
    with links_support.start_multi_host_cluster(3, HOSTS[:3]) as cluster:
        connection = support.connect(cluster.urls[1])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        connection.execute(f"INSERT INTO accounts SELECT generate_series(-24, {CLIENT_COUNT * ACCOUNTS_PER_CLIENT}), 0")
        for index in range(CLIENT_COUNT):
            threading.Thread(target=run_transfers, args=(support.connect(cluster.urls[index % 3]), index), daemon=True).start()
        commit_times = []
        threading.Thread(target=record_commit_times, args=(connection, commit_times), daemon=True).start()
        time.sleep(4)
        if is_control:
            for host in healthy_hosts:
                links_support.add_filter_rule(host, f"ip saddr {slow_host} drop")
        else:
            links_support.run_on_host(slow_host, "tc", "qdisc", "add", "dev", "eth0", "root", "tbf",
                                      "rate", UPLINK_RATE, "burst", "16kb", "latency", "400ms")
        start_time = time.monotonic()
        time.sleep(FAULT_DURATION_S)
        times = [start_time, *(commit_time for commit_time in commit_times if commit_time > start_time), time.monotonic()]
        outage_s = max(later - earlier for earlier, later in itertools.pairwise(times))
        print(*links_support.find_log_lines(cluster, "primary of term")[4:], f"longest outage: {outage_s:.1f} s", sep="\n")
        return [f"a client of a healthy coordinator committed nothing for {outage_s:.1f} s"] if outage_s > MAX_OUTAGE_S else []


support.run_reproduction(reproduce)
