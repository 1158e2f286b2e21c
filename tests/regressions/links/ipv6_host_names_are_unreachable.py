"""A cluster whose host names have only IPv6 addresses does not start. Needs root.

Severity: promise
Trigger: operator action
Promise: O2
Expected: a node listens on its host's address, so `cluster status` reaches it.
Got: the node runs, but is reported as down, because it listens only on IPv4.
Cause: src/cli/cluster_commands.cc:38 writes listen_host = "0.0.0.0" for all host names.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import subprocess

import operator_support
import support


def reproduce(is_control):
    with operator_support.create_hosts(1) as (host,):
        address = host.address if is_control else "fd00::1"
        host.run_program("ip", *"address add fd00::1/64 dev eth0 nodad".split())
        operator_support.replace_system_file(
            "/etc/hosts", f"{address} host1\nfd00::2 host2\nfd00::3 host3\n", host.directory.parent)
        host.run_command("init", "--hosts", "host1,host2,host3", "--port", support.arguments.port)
        subprocess.Popen(["nsenter", f"--net=/run/netns/{host.namespace}", support.arguments.binary,
                          "node", "--config", host.directory / "cluster.toml",
                          "--name", "manager-0"])
        assert support.wait_until(lambda: host.get_nodes(name="manager-0")[0]["pid"])
        if support.wait_until(lambda: host.get_nodes(name="manager-0", state="recovering"), 10):
            return []
        return [f"manager-0 runs, but does not answer on {address}"]


support.run_reproduction(reproduce)
