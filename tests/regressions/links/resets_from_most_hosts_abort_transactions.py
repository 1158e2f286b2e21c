"""When a filter resets the connections to seven of nine hosts, open transactions abort, although two hosts reach both sides. Needs root.

Severity: promise
Trigger: rare fault. No node fails. With --control, the filter drops the packets instead.
Promise: G8 (docs/guarantees.md: "Its open transactions continue")
Expected: the links move to a forwarder on one of the two hosts, and the transactions commit.
Got: 40001 "lost the transaction's state on group N".
Cause: after a refusal, Channel::HandleProbeFailure() (src/routing/channel.cc) probes only three shared forwarders, three fallback forwarders,
  and the few that AdmitProbe() admits. It closes the channel when those are refused too, and does not try the remaining hosts.
Repeats: 4 of 4 runs (22 of 40 transactions); control 0 of 4; 7fa759d 4 of 4 (13 of 40 transactions).
"""

import time

import links_support
import support
from links_support import HOSTS

DATA_HOSTS = HOSTS[:9]
FILTERED_HOSTS = HOSTS[2:9]
COORDINATOR_HOST = HOSTS[9]
COORDINATOR_COUNT = 10  # Each draws its own forwarders.


def reproduce(is_control):
    with links_support.start_multi_host_cluster(6, [COORDINATOR_HOST] * COORDINATOR_COUNT, data_hosts=DATA_HOSTS, event_loop_count=1) as cluster:
        connections = [support.connect(url) for url in cluster.urls]
        connections[0].execute("CREATE TABLE entries (id int)")
        time.sleep(8)  # The probe limits recover from the cluster's start.
        for connection in connections:
            connection.execute("BEGIN")
            connection.execute("INSERT INTO entries SELECT generate_series(1, 60)")
        action = "drop" if is_control else "tcp flags & rst == 0 reject with tcp reset"
        links_support.add_filter_rule(COORDINATOR_HOST, f"ip saddr {{ {', '.join(FILTERED_HOSTS)} }} {action}")
        for host in FILTERED_HOSTS:
            links_support.add_filter_rule(host, f"ip saddr {COORDINATOR_HOST} {action}")
        time.sleep(5)
        failures = [links_support.execute_with_timeout(connection, "COMMIT", timeout_s=20) for connection in connections]
        return [f"COMMIT on coordinator-{index}: {failure}" for index, failure in enumerate(failures) if failure]


support.run_reproduction(reproduce)
