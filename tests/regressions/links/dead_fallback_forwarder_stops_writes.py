"""Under a partial partition, writes stop for over 10 s if the first two nodes of the only third host are down. Needs root.

Severity: hang
Trigger: ordinary faults. One manager standby and one data standby on the same host are killed, and its third node keeps running.
  The coordinators' host then loses its paths to the other two hosts. With --control, only the manager standby is killed.
Promise: G8, P5
Expected: each group has a connected majority and a third host reaches both sides, so every coordinator writes within 10 s.
Got: some coordinators commit nothing for 10 to 36 s, and their manager sessions expire.
Cause: forwarded routes use only the first two nodes of a third host. RoutingNetwork::AdmitFallbackRoutes() (src/routing/routing_network.cc)
  tries one random node of that host per 5 s, even if it refuses the connection at once, and can draw the same dead node again.
Repeats: 4 of 4 runs; control 0 of 2; 7fa759d 0 of 5.
"""

import concurrent.futures
import os
import signal
import time

import links_support
import support
from links_support import HOSTS

COORDINATOR_HOST = HOSTS[3]
COORDINATOR_COUNT = 10  # Each draws its own forwarders.
MAX_OUTAGE_S = 10


def write_with_retries(connection):
    """Returns None if a write commits within MAX_OUTAGE_S, and otherwise the last failure."""
    deadline = time.monotonic() + MAX_OUTAGE_S
    while True:
        failure = links_support.execute_with_timeout(connection, "INSERT INTO entries SELECT generate_series(1, 20)", deadline - time.monotonic())
        if failure is None or time.monotonic() >= deadline:
            return failure
        time.sleep(0.05)


def reproduce(is_control):
    with links_support.start_multi_host_cluster(2, [COORDINATOR_HOST] * COORDINATOR_COUNT, event_loop_count=1) as cluster:
        connections = [support.connect(url) for url in cluster.urls]
        connections[0].execute("CREATE TABLE entries (id int)")
        for name in ["manager-2"] if is_control else ["manager-2", "data-0-2"]:
            os.kill(cluster.get_process_id(name), signal.SIGKILL)
        time.sleep(3)
        if failures := list(filter(None, map(write_with_retries, connections))):
            raise RuntimeError(f"writes failed before the partition: {failures}")
        links_support.add_filter_rule(COORDINATOR_HOST, f"ip saddr {{ {HOSTS[0]}, {HOSTS[1]} }} drop")
        with concurrent.futures.ThreadPoolExecutor(COORDINATOR_COUNT) as executor:
            return [f"coordinator-{index} committed nothing for {MAX_OUTAGE_S} s: {failure}"
                    for index, failure in enumerate(executor.map(write_with_retries, connections)) if failure]


support.run_reproduction(reproduce)
