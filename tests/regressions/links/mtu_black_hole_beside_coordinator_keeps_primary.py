"""A primary whose host loses large packets and also runs a coordinator keeps its role, and the other coordinator commits nothing. Needs root.

Severity: hang
Trigger: rare fault
Promise: P5, G4
Expected: a standby takes over and writes resume within 10 s, as when the host loses all packets (the control).
Got: no commit for as long as the fault lasts.
Cause: a large message stalls the remote coordinator's link, and no new one opens. The open replication links still carry their small appends, so there is no
  election. A handover needs most coordinators, and the one on the faulty host still reaches the primary.
"""

import itertools
import threading
import time

import links_support
import support
from commit_support import run_query_string

MAX_OUTAGE_S = 10
# The request to the manager and the response of the data primary are large, and the log entries are small.
TRANSACTION = ("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM accounts WHERE id = ANY (ARRAY(SELECT generate_series(1, 300))); "
               "SELECT body FROM documents; INSERT INTO entries VALUES (1); COMMIT")


def run_transactions(url, commit_times):
    connection = support.connect(url)
    while not connection.closed:
        if run_query_string(connection, TRANSACTION).sqlstate is None:
            commit_times.append(time.monotonic())
        else:
            run_query_string(connection, "ROLLBACK")
        time.sleep(0.05)


def measure_outage(role, mtu, action, drops_input):
    faulty_host, *hosts = links_support.HOSTS[:7]
    # The data members replicate through the relay of manager-0, which is of another group.
    member_hosts = {"manager_hosts": [faulty_host, *hosts[:2]], "data_hosts": [hosts[2] if role == "manager" else faulty_host, *hosts[3:5]]}
    with links_support.start_multi_host_cluster(1, coordinator_hosts=[faulty_host, hosts[5]], event_loop_count=1, mtu=mtu, **member_hosts) as cluster:
        support.connect(cluster.urls[0]).execute("CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE entries (amount int); "
                                                 "CREATE TABLE documents (body text); INSERT INTO documents VALUES (repeat('x', 10000))")
        for name in ("manager-0" if role == "manager" else "manager-1", "data-0-0"):
            cluster.run_command("switchover", name)
        commit_times = []
        threading.Thread(target=run_transactions, args=(cluster.urls[1], commit_times), daemon=True).start()
        assert support.wait_until(lambda: len(commit_times) >= 10), "no transaction has committed before the fault"
        if drops_input:
            links_support.add_filter_rule(faulty_host, f"iifname eth0 ip saddr != {links_support.CLIENT_HOST} {action}")
        else:
            for host in {*hosts[:2], *hosts[3:]}:
                links_support.add_filter_rule(host, f"ip saddr {faulty_host} {action}")
        fault_time = time.monotonic()
        support.wait_until(lambda: commit_times[-1] > fault_time + 3, MAX_OUTAGE_S + 4)
        outage_s = max(end - start for start, end in itertools.pairwise([*commit_times, time.monotonic()]))
        print(f"role={role} mtu={mtu} outage_s={outage_s:.1f}")
        return outage_s


def has_primary_remained(action):
    """Without a large message, which could stall a replication link by chance. The data members' trunks end at the relay of manager-0."""
    faulty_host, *hosts = links_support.HOSTS[:5]
    with links_support.start_multi_host_cluster(1, coordinator_hosts=[faulty_host], data_hosts=[faulty_host, *hosts[2:]],
                                                manager_hosts=[faulty_host, *hosts[:2]], event_loop_count=1) as cluster:
        for name in ("manager-1", "data-0-0"):
            cluster.run_command("switchover", name)
        for host in hosts[2:]:
            links_support.add_filter_rule(host, f"ip saddr {faulty_host} {action}")
        return not support.wait_until(lambda: not cluster.get_nodes(name="data-0-0", state="primary"), MAX_OUTAGE_S)


def reproduce(is_control):
    violations = []
    if has_primary_remained("drop" if is_control else "meta length > 1400 drop"):
        violations.append("an idle primary has kept its role on the faulty host")
    for role, mtu, max_packet_size, drops_input in [("manager", 1500, 900, True), ("data", 9000, 8990, False)]:
        outage_s = measure_outage(role, mtu, "drop" if is_control else f"meta length > {max_packet_size} drop", drops_input)
        if outage_s > MAX_OUTAGE_S:
            violations.append(f"no transaction committed for {outage_s:.0f} s, with the {role} primary on the faulty host")
    return violations


support.run_reproduction(reproduce)
