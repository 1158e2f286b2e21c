"""A partial partition just after two pauses of 1.1 s of a data primary aborts open transactions, although two hosts could forward. Needs root.

Severity: promise (a regression of a0fd759 and f9e8096)
Trigger: ordinary faults
Promise: G8 (docs/guarantees.md: "Its open transactions continue")
Expected: the link moves to a forwarder within 1 s and the transaction commits, as without the pauses (the control), and as with 0dd6aaf.
Got: the link times out after 3 s, and the transaction gets 40001. Two network outages of 0.6 s on the coordinator's host have the same effect as the pauses.
Cause: RoutingNetwork::RecordLateAnswer (src/routing/routing_network.cc) takes the end of a pause for congestion of the whole host, and closes the
  connections to forwarders. AdmitProbeUnderCongestion then allows one connection per 5 s for all links of an event loop,
  which is longer than a link's timeout. (From reading. It showed only with the manager primary on the data primary's host.)
Repeats: 3 of 3 runs; control 0 of 2; 0dd6aaf 0 of 2.
"""

import contextlib
import threading
import time

import psycopg

import links_support
import support


def run_queries(url):
    with contextlib.suppress(psycopg.Error), support.connect(url) as connection:
        while True:
            connection.execute("SELECT FROM accounts")
            time.sleep(0.02)


def reproduce(is_control):
    coordinator_host = links_support.HOSTS[3]
    with links_support.start_multi_host_cluster(1, [coordinator_host], event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY)")
        connection.execute("BEGIN")
        connection.execute("INSERT INTO accounts VALUES (1)")
        threading.Thread(target=run_queries, args=cluster.urls, daemon=True).start()
        for _ in range(0 if is_control else 2):
            links_support.pause_node(cluster, "data-0-0", 1.1)
            time.sleep(1.6)
        primary_host = cluster.get_host("data-0-0")
        links_support.add_filter_rule(primary_host, f"ip saddr {coordinator_host} drop")
        start_time = time.monotonic()
        failure = links_support.execute_with_timeout(connection, "INSERT INTO accounts VALUES (2); COMMIT", 10)
        print(f"waited {time.monotonic() - start_time:.1f} s for COMMIT")
        return [f"the open transaction failed: {failure}"] if failure else []


support.run_reproduction(reproduce)
