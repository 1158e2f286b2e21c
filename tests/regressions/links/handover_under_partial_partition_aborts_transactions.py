"""When packets between the coordinators' host and a data primary are dropped, open transactions abort, although other hosts reach both.

Severity: promise
Trigger: ordinary fault
Promise: G8 (docs/guarantees.md: "Its open transactions continue, unless a filter resets their connections")
Expected: no connection is reset and no node fails, so the open transaction commits through a third host.
Got: COMMIT fails with 40001 "lost the transaction's state on group 0", because the group has changed its primary.
Cause: src/coordinator/transaction/group_client.cc:64 reports a working link as unreachable if a standby forwards it. Once most
coordinators do, src/datanode/primary.cc:100 hands over at once, without waiting for the open transactions.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import psycopg

import history_support
import links_support
import support


def check_standbys_as_only_forwarders(is_control):
    hosts = links_support.HOSTS
    with links_support.start_multi_host_cluster(group_count=1, coordinator_hosts=[hosts[3]], manager_hosts=hosts[3:6]) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY)")
        connection.execute("BEGIN; INSERT INTO accounts VALUES (1)")
        primary_host = cluster.get_host(cluster.get_nodes(group=0, state="primary")[0]["name"])
        for host in [] if is_control else hosts[3:6]:
            links_support.add_filter_rule(primary_host, f"ip saddr {host} drop")
        time.sleep(6)
        failure = links_support.execute_with_timeout(connection, "COMMIT", timeout_s=20)
        return [f"COMMIT through a standby failed with {failure}"] if failure else []


def check_shared_hosts(is_control):
    coordinator_host = history_support.HOSTS[0]
    with history_support.start_multi_host_cluster(group_count=1, coordinator_hosts=[coordinator_host]) as cluster:
        primary_name = cluster.get_nodes(group=0, state="primary")[0]["name"]
        if cluster.get_host(primary_name) == coordinator_host:
            raise RuntimeError(f"{primary_name} is on coordinator_host {coordinator_host}")
        connection = support.connect(cluster.get_url(coordinator_host))
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)")
        connection.execute("BEGIN")
        connection.execute("UPDATE accounts SET balance = 90 WHERE id = 1")
        if not is_control:
            cluster.filter_link(cluster.get_host(primary_name), coordinator_host, "drop")
        time.sleep(4)
        try:
            connection.execute("COMMIT")
        except psycopg.Error as error:
            current_names = [node["name"] for node in cluster.get_nodes(group=0, state="primary")]
            return [f"COMMIT failed with {error.sqlstate}: {error}; the primary was {primary_name} and is {current_names}"]
        return []


def reproduce(is_control):
    return check_shared_hosts(is_control) + check_standbys_as_only_forwarders(is_control)


support.run_reproduction(reproduce)
