"""A node that is searching for a route around a partition aborts when a reload removes a group, as after cancel-resize or remove-group.

Open: see the known issues in README.md.
Severity: crash
Trigger: rare fault
Promise: O6, O40, O42: reload applies the configuration, and a resize is canceled or continues beside any node's failure.
Expected: All nodes keep running.
Got: "terminate called after throwing an instance of 'std::out_of_range', what(): map::at", and SIGABRT.
Cause: src/routing/routing_network.cc:221: `fallback_.attempts` keeps a forwarder for 5 s, across a reload. Line 236 (in the stack trace) and
    line 228 pass it to Topology::GetNextNodeOfHost(), whose `host_indexes_.at()` throws once it has been removed (topology.cc:131).
    Members run the same code, and remove-coordinator probably has the same effect. The forwarder is random, so the script repeats the removal.
    The nodes share one directory here, so the command's reload reaches the isolated host, as an operator's would over another network.
Repeats: 8 of 8 runs, within 24 s; control 0 of 3.
"""

import random
import time

import support
from history_support import HOSTS, get_namespace_name, run_program, start_multi_host_cluster

DURATION_S = 50


def reproduce(is_control):
    with start_multi_host_cluster(group_count=1) as cluster:
        # Each event loop chooses its own forwarders.
        path = cluster.directory / "cluster.toml"
        path.write_text(path.read_text().replace("event_loop_count = 2", "event_loop_count = 16"))
        for command in ("stop", "start"):
            cluster.run_on_host(HOSTS[0], command, "coordinator-0")

        def list_aborted_nodes():
            return [path.stem for path in (cluster.directory / "logs").glob("*.log") if "terminate called" in path.read_text()]

        deadline = time.monotonic() + DURATION_S
        while time.monotonic() < deadline and not list_aborted_nodes():
            cluster.run_command("add-group", "--count", 2, "--hosts", ",".join(HOSTS))
            for host in [] if is_control else HOSTS[1:]:
                cluster.filter_link(HOSTS[0], host, "drop")
            time.sleep(random.uniform(0.5, 2.5))
            cluster.run_command("cancel-resize", check=False)
            time.sleep(2.5)
            for host in [] if is_control else HOSTS:
                run_program("ip", "netns", "exec", get_namespace_name(host), "nft", "delete", "table", "ip", "faults")
            time.sleep(1)
        return [f"{name} has aborted with an uncaught exception" for name in list_aborted_nodes()]


support.run_reproduction(reproduce)
