"""`cluster start NAME` on a host that is not the member's starts a second copy of it and exits with 0; one partition then gives the group two primaries, and acknowledged commits are lost.

Severity: loss
Trigger: operator action
Promise: P1, G1, O3 (`start` is for "one node of this machine")
Expected: the command or the node refuses, or the peers accept only one process as that member. Every acknowledged row remains.
Got: data-0-0 and the copy are both primary, and data-0-0 acknowledges 20 rows. When the partition ends, data-0-0 and the real data-0-1, which
alone hold those rows, stop. After a restart of the three configured hosts the group does not serve.
Cause: src/cli/cluster_commands.cc:183 and src/cli/node_process.cc:215 never compare the node's `host` with this machine, and with host
names `listen_host` is 0.0.0.0, so the bind succeeds. src/replication/peer_link.cc:23 lets each new link replace the previous one, so both
copies recover and vote: the group has four voters and a quorum of two. `up --host` and the systemd unit have the same mistake.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import contextlib
import http.client
import json
import signal
import time

import psycopg

import operator_support
import support


def print_states(hosts):
    states = []
    for host, name in zip(hosts, ("data-0-0", "data-0-1", "data-0-2", "data-0-1")):
        with contextlib.closing(http.client.HTTPConnection(host.address, host.read_nodes()[name]["metrics_port"], timeout=2)) as connection:
            try:
                connection.request("GET", "/status")
                states.append(f"{name} on {host.name}: {json.load(connection.getresponse())['state']}")
            except OSError:
                states.append(f"{name} on {host.name}: down")
    print(", ".join(states))


def reproduce(is_control):
    with operator_support.create_hosts(4) as hosts:
        url = operator_support.install_cluster(hosts, "--hosts host1,host2,host3 --manager-hosts host1,host2,host3 --groups 1 --coordinators 1")[0]
        connection = support.connect(url, options="-c statement_timeout=5000")
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY)")
        if not is_control:
            if hosts[3].run_command("start", "data-0-1", check=False).returncode == 0:
                return ["start on host4 exited with 0"]
            hosts[3].start_node_process("data-0-1")
        time.sleep(8)
        print_states(hosts)
        for host in hosts:
            host.set_blocked_hosts(hosts[2:] if host in hosts[:2] else hosts[:2])
        time.sleep(8)
        acknowledged_ids = set()
        for payment_id in range(20):
            try:
                connection.execute("INSERT INTO payments VALUES (%s)", [payment_id])
                acknowledged_ids.add(payment_id)
            except psycopg.Error:
                break
        print_states(hosts)
        for host in hosts:
            host.set_blocked_hosts([])
        time.sleep(8)
        print_states(hosts)
        for host in hosts:
            host.send_signal(signal.SIGINT)
        time.sleep(1)
        for host in hosts[:3]:
            host.run_command("up", "--host", host.name, check=False)
        hosts[0].run_command("wait", "--timeout", 20, check=False)
        rows = operator_support.fetch_outcome(url, "SET statement_timeout = 10000; SELECT id FROM payments")
        if isinstance(rows, str):
            return [f"{len(acknowledged_ids)} acknowledged rows are unreadable after a restart of the three configured hosts: {rows}"]
        lost_ids = acknowledged_ids - {row[0] for row in rows}
        return [f"{len(lost_ids)} of {len(acknowledged_ids)} acknowledged rows are lost"] if lost_ids else []


support.run_reproduction(reproduce)
