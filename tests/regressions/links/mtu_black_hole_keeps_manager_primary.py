"""A manager primary whose host loses full-sized packets keeps its role while its log entries are small, and no transaction commits. Needs root.

Severity: hang
Trigger: rare fault
Promise: P5, G4
Expected: a standby takes over and writes resume within 10 s, as when the host loses all packets (the control).
Got: no commit for as long as the fault lasts.
Cause: a large request stalls each coordinator's link, here the keys of a SERIALIZABLE commit, which are not logged. No new link opens, but the open replication
  links still carry their small messages. RedirectReporter needed a new link to tell the primary that the coordinators cannot reach it.
Repeats: 7 of 7 attempts, and one in three in another series. In the others, replication stalls too, and a standby is elected after 2 s.
  In the last attempt the host has a standby when the fault begins, which then takes over.
"""

import itertools
import threading
import time

import links_support
import support
from commit_support import run_query_string

FAULT_DURATION_S = 20
ATTEMPT_COUNT = 8
TRANSACTION = ("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM accounts WHERE id = ANY (ARRAY(SELECT generate_series(1, 300))); "
               "INSERT INTO entries VALUES (1); COMMIT")


def run_transactions(url, commit_times):
    connection = support.connect(url)
    while not connection.closed:
        if run_query_string(connection, TRANSACTION).sqlstate is None:
            commit_times.append(time.monotonic())
        else:
            run_query_string(connection, "ROLLBACK")
        time.sleep(0.05)


def measure_outage(is_control, starts_as_standby):
    hosts = links_support.HOSTS
    with links_support.start_multi_host_cluster(group_count=1, coordinator_hosts=hosts[3:6], data_hosts=hosts[3:6], event_loop_count=1) as cluster:
        support.connect(cluster.urls[0]).execute("CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE entries (amount int)")
        commit_times = []
        for url in cluster.urls * 2:
            threading.Thread(target=run_transactions, args=(url, commit_times), daemon=True).start()
        time.sleep(3)
        assert commit_times, "no transaction has committed before the fault"
        faulty_name = cluster.get_nodes(role="manager", state="primary")[0]["name"]
        if starts_as_standby:
            cluster.run_command("switchover", cluster.get_nodes(role="manager", state="standby")[0]["name"])
            time.sleep(3)
        faulty_host = cluster.get_host(faulty_name)
        action = "drop" if is_control else "meta length > 1400 drop"
        for host in hosts[:6]:
            links_support.add_filter_rule(host, f"iifname eth0 {action}" if host == faulty_host else f"ip saddr {faulty_host} {action}")
        if starts_as_standby:
            cluster.run_command("switchover", faulty_name, check=False)
        fault_time = time.monotonic()
        support.wait_until(lambda: commit_times[-1] > fault_time + 3, FAULT_DURATION_S)
        outage_s = max(end - start for start, end in itertools.pairwise([*commit_times, time.monotonic()]))
        print(f"outage_s={outage_s:.1f}", *links_support.find_log_lines(cluster, "hands over"))
        return outage_s


def reproduce(is_control):
    for starts_as_standby in [False] * ATTEMPT_COUNT + [True]:
        if (outage_s := measure_outage(is_control, starts_as_standby)) > 10:
            return [f"no transaction committed for {outage_s:.0f} s"]
    return []


support.run_reproduction(reproduce)
