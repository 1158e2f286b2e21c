"""A manager primary that is paused repeatedly for 1 s keeps its role beside two healthy standbys, and no transaction commits. Needs root.

Open: see the known issues in README.md.
Severity: hang
Trigger: ordinary fault
Promise: P5, G4, O10
Expected: a standby takes over and writes resume within 10 s, as after one continuous pause (the control). One member is faulty at a time.
Got: outages of 11 to 12 s, and one of 40 s in a successor; clients get 57P03 and 08007. In 3 of 9 faults an election ended it after 1.7 s.
Cause: the pauses are shorter than the election timeout of 1.4 s, but each proxy abandons its working link after 1 s without a reply, and a
new link needs several round trips within at most 2 s (src/rpc/primary_link.cc:12-14, 55-57). That leaves the rule for slow hosts.
It takes 9 to 12 s, and is disabled for 15 s, 60 s, 240 s and so on in successive primaries (src/replication/primary_placement.cc:170-174).
Repeats: 3 of 3 runs (5 of their 9 faults); control 0 of 1.
"""

import itertools
import os
import signal
import threading
import time

import links_support
import support

MAX_FAULT_DURATION_S = 35


def throttle_process(process_id, pause_s, stop_event):
    while not stop_event.is_set():
        os.kill(process_id, signal.SIGSTOP)
        stop_event.wait(pause_s)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(0.012)


def count_manager_terms(cluster):
    return sum("node=manager" in line for line in links_support.find_log_lines(cluster, "is the primary of term"))


def measure_outage(cluster, pause_s):
    """Throttles the manager primary until it has a successor, and returns the longest time without a commit."""
    primary_name = cluster.get_nodes(role="manager", state="primary")[0]["name"]
    connection = support.connect(next(url for url in cluster.urls if f"@{cluster.get_host(primary_name)}:" not in url))
    term_count, stop_event = count_manager_terms(cluster), threading.Event()
    threading.Thread(target=throttle_process, args=(cluster.get_process_id(primary_name), pause_s, stop_event), daemon=True).start()
    commit_times = [time.monotonic()]
    while count_manager_terms(cluster) == term_count and time.monotonic() - commit_times[0] < MAX_FAULT_DURATION_S:
        if links_support.execute_with_timeout(connection, "INSERT INTO entries VALUES (1)", timeout_s=20) is None:
            commit_times.append(time.monotonic())
    stop_event.set()
    return max(end - start for start, end in itertools.pairwise([*commit_times, time.monotonic()]))


def reproduce(is_control):
    with links_support.start_multi_host_cluster(group_count=1, coordinator_hosts=links_support.HOSTS[:3]) as cluster:
        support.connect(cluster.urls[0]).execute("CREATE TABLE entries (id int)")
        for host in links_support.HOSTS[:3]:
            links_support.add_network_delay(host, delay_s=0.0035)  # Round trips of 14 ms between the hosts.
        violations = []
        for fault_number in (1, 2, 3):
            time.sleep(3)
            outage_s = measure_outage(cluster, pause_s=None if is_control else 1)
            print(f"fault {fault_number}: outage_s={outage_s:.1f}")
            if outage_s > 10:
                violations.append(f"fault {fault_number}: no INSERT committed for {outage_s:.0f} s")
        return violations


support.run_reproduction(reproduce)
