"""A filter that resets the connections between two of three hosts aborts open transactions, although the third host reaches both.

Open: see the known issues in README.md.
Severity: promise
Trigger: ordinary fault
Promise: G8 (docs/guarantees.md said "Its open transactions continue" until ef56808 added an exception for this case)
Expected: the open transaction commits through the third host, as it does when the filter drops the packets (the control).
Got: COMMIT fails with 40001 "lost the transaction's state on group 0", while the group keeps its primary.
Cause: src/routing/channel.cc:137 closes an established channel (generation_ > 0) as soon as its direct probe is refused,
and never probes the forwarded routes. The data node and the coordinator then discard the link's transactions.
Repeats: 4 of 4 runs; control 0 of 2.
"""

import time

import psycopg

import history_support
import support


def reproduce(is_control):
    with history_support.start_multi_host_cluster(group_count=1) as cluster:
        primary_name = cluster.get_nodes(group=0, state="primary")[0]["name"]
        primary_host = cluster.get_host(primary_name)
        coordinator_host = next(host for host in history_support.HOSTS if host != primary_host)
        connection = support.connect(cluster.get_url(coordinator_host))
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        connection.execute("INSERT INTO accounts VALUES (1, 100)")
        connection.execute("BEGIN")
        connection.execute("UPDATE accounts SET balance = 90 WHERE id = 1")
        cluster.filter_link(primary_host, coordinator_host, "drop" if is_control else "tcp flags & rst == 0 reject with tcp reset")
        time.sleep(4)
        try:
            connection.execute("COMMIT")
        except psycopg.Error as error:
            current_names = [node["name"] for node in cluster.get_nodes(group=0, state="primary")]
            return [f"COMMIT failed with {error.sqlstate}: {error}; the primary was {primary_name} and is {current_names}"]
        return []


support.run_reproduction(reproduce)
