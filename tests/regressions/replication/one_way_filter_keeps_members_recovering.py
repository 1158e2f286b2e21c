"""If one host cannot open connections to one other host, no group forms after a restart. Release 45c4b11 serves under the same filter.

Severity: hang
Trigger: ordinary fault. A stateful firewall drops the connections that host2 opens to host1; the other five directions work. The nodes
    then restart, as the upgrade requires.
Promise: G8, P5. host3 reaches both hosts, and host1 reaches host2.
Expected: The cluster serves: PeerLink connects from both sides, so that one direction suffices.
Got: All six members stay `recovering`, and no statement succeeds, until the filter is removed.
Cause: StreamLink::HandleProof() accepts a socket from a new process only after a direct kIdentity connection back to it. That query has
    no route through a third host, so a one-way filter becomes a two-way partition, and no restarted member hears from both peers.
Repeats: 3 of 3. With --control there is no filter.
"""

import time

import operator_support
import storage_support
import support


def reproduce(is_control):
    with operator_support.create_hosts(3) as hosts:
        url = operator_support.install_cluster(hosts, "--hosts host1,host2,host3 --manager-hosts host1,host2,host3 --groups 1 --coordinators 1")[0]
        operator_support.run_statements(url, ["CREATE TABLE entries (id int)"])
        if not is_control:
            rule = f"ip saddr {hosts[1].address} tcp flags == syn drop"
            hosts[0].run_program("nft", f"table ip faults {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
        for host in hosts:
            host.run_command("down")
        for host in hosts:
            host.run_command("up", "--host", host.name)
        time.sleep(1)
        result = storage_support.run_with_retries(url, "INSERT INTO entries VALUES (1)", timeout_s=15)
        states = {node["name"]: node["state"] for node in hosts[2].get_nodes()}
        return [] if result == () else [f"no INSERT succeeded within 15 s: {result!r}; the states are {states}"]


support.run_reproduction(reproduce)
