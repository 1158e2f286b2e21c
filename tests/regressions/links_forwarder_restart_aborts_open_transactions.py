"""While a coordinator has no IP route to a primary's host, a rolling restart of standbys aborts its open transactions. Needs root.

Open: see the known issues in README.md.
Severity: promise
Trigger: operator action
Promise: G8 (docs/guarantees.md: "Its open transactions continue, unless a filter resets their connections"), L24
Expected: the link moves to one of the other forwarders, and COMMIT succeeds. The primary and the coordinator run throughout.
Got: the transaction survives the loss of the IP route (the control), but gets 40001 once the standby that forwards its link restarts.
Cause: after a reset, a forwarded channel probes only the direct route (src/routing/channel.cc:128, 168-172), which it had left as broken.
The immediate failure of that probe counts as a crash of the peer, and closes the link (:137). The acceptor does the same (:126).
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time

import links_support
import support


def reproduce(is_control):
    hosts = links_support.HOSTS
    # Most coordinators keep their route to the primary, so it does not hand over.
    with links_support.start_multi_host_cluster(group_count=1, coordinator_hosts=[hosts[0], hosts[3], hosts[0]]) as cluster:
        primary_host = cluster.get_host(cluster.get_nodes(group=0, state="primary")[0]["name"])
        connection = support.connect(cluster.urls[1])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)")
        connection.execute("BEGIN")
        connection.execute("UPDATE accounts SET balance = 90 WHERE id = 1")
        links_support.run_on_host(cluster.get_host("coordinator-1"), "ip", "route", "add", "unreachable", primary_host)
        time.sleep(5)
        for node in [] if is_control else cluster.get_nodes(state="standby"):
            links_support.run_on_host(cluster.get_host(node["name"]), cluster.binary, "cluster", "stop", node["name"], "--dir", cluster.directory)
            cluster.start_node(node["name"])
            cluster.run_command("wait", "--all")
        failure = links_support.execute_with_timeout(connection, "COMMIT", timeout_s=20)
        election_count = sum("node=data" in line for line in links_support.find_log_lines(cluster, "is the primary of term")) - 1
        return [f"COMMIT failed with {failure}, after {election_count} changes of the data primary"] if failure else []


support.run_reproduction(reproduce)
