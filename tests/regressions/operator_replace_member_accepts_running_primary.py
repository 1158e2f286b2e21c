"""With the firewall that the installation guide prescribes, `replace-member` on a data host replaces a member that is running and is its group's primary.

Open: see the known issues in README.md.
Severity: promise
Trigger: operator action
Promise: O13
Expected: "It refuses while the old node answers", and the node does answer on its `port`, which is open between the hosts.
Got: the command exits with 0 and rewrites cluster.toml.
Cause: src/cli/cluster_commands.cc:106 asks only `metrics_port`, and takes a timeout for a stopped node. docs/operations.md opens that port to coordinator
hosts and operators only, and does not say where to run the command. `stop` and `remove-coordinator` use the same check.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import operator_support
import support


def reproduce(is_control):
    with operator_support.create_hosts(5) as hosts:
        operator_support.install_cluster(hosts, "--hosts host1,host2,host3 --manager-hosts host1,host2,host3 --coordinator-hosts host4 --groups 1 --coordinators 1")
        if not is_control:
            metrics_port = hosts[0].read_nodes()["data-0-0"]["metrics_port"]
            rule = f"ip saddr != {{ {hosts[0].address}, {hosts[3].address} }} tcp dport {metrics_port} drop"
            hosts[0].run_program("nft", f"table ip firewall {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
        assert hosts[3].get_nodes(name="data-0-0")[0]["state"] != "down"
        result = hosts[1].run_command("replace-member", "data-0-0", "--host", "host5", check=False)
        state = hosts[3].get_nodes(name="data-0-0")[0]["state"]
        return [f"replace-member exited with 0 while data-0-0 is {state}"] if result.returncode == 0 else []


support.run_reproduction(reproduce)
