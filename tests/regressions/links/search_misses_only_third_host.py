"""Under a partial partition in which one of nine hosts reaches the coordinators, their writes stop for over 10 s. Needs root.

Severity: hang
Trigger: ordinary fault. No node fails. With --control, five of the nine hosts reach the coordinators.
Promise: G8, P5
Expected: each group has a connected majority and a third host reaches both sides, so every coordinator writes within 10 s.
Got: some coordinators commit nothing for over 10 s.
Cause: a forwarded route now starts at a local relay, so TrunkPool::HasRemoteTrunk() is false for it, and each probe counts against the limit of
  two connections a second (RoutingNetwork::AdmitProbe(), src/routing/routing_network.cc). The members' unreachable hosts come first and exhaust it.
  That leaves the three shared hosts, which are drawn every 2 s without regard to earlier failures.
Repeats: 4 of 5 runs; control 0 of 2; 7fa759d 0 of 5.
"""

import concurrent.futures
import time

import links_support
import support
from links_support import HOSTS

DATA_HOSTS = HOSTS[:9]
COORDINATOR_HOST = HOSTS[9]
COORDINATOR_COUNT = 10  # Each draws its own forwarders.
MAX_OUTAGE_S = 10


def write_with_retries(connection):
    """Returns None if a write commits within MAX_OUTAGE_S, and otherwise the last failure."""
    deadline = time.monotonic() + MAX_OUTAGE_S
    while True:
        failure = links_support.execute_with_timeout(connection, "INSERT INTO entries SELECT generate_series(1, 60)", deadline - time.monotonic())
        if failure is None or time.monotonic() >= deadline:
            return failure
        time.sleep(0.05)


def reproduce(is_control):
    with links_support.start_multi_host_cluster(6, [COORDINATOR_HOST] * COORDINATOR_COUNT, data_hosts=DATA_HOSTS, event_loop_count=1) as cluster:
        connections = [support.connect(url) for url in cluster.urls]
        connections[0].execute("CREATE TABLE entries (id int)")
        time.sleep(8)  # The probe limits recover from the cluster's start.
        if failures := list(filter(None, map(write_with_retries, connections))):
            raise RuntimeError(f"writes failed before the partition: {failures}")
        links_support.add_filter_rule(COORDINATOR_HOST, f"ip saddr {{ {', '.join(DATA_HOSTS[:8:2] if is_control else DATA_HOSTS[:8])} }} drop")
        with concurrent.futures.ThreadPoolExecutor(COORDINATOR_COUNT) as executor:
            return [f"coordinator-{index} committed nothing for {MAX_OUTAGE_S} s: {failure}"
                    for index, failure in enumerate(executor.map(write_with_retries, connections)) if failure]


support.run_reproduction(reproduce)
