"""`cluster wait --all` succeeds while a standby is cut off from its peers, so the documented rolling restart stops the group. Needs root.

Severity: hang
Trigger: operator action
Promise: P5, and docs/operations.md, "Restart or upgrade", where this command is the check before the next host.
Expected: `wait --all` fails, the standby's /ready answers 503, and `cluster stop` refuses the other members.
Got: all three succeed, and the group then commits nothing.
Cause: a member that had not restarted was ready even without a primary.
"""

import links_support
import support


def reproduce(is_control):
    hosts = links_support.HOSTS
    with links_support.start_multi_host_cluster(1, coordinator_hosts=hosts[3:4], manager_hosts=hosts[3:6], event_loop_count=1) as cluster:
        cluster.run_command("switchover", "data-0-0")
        cluster.run_command("wait", "--all")
        isolated_node = cluster.get_nodes(name="data-0-2")[0]
        if not is_control:
            links_support.add_filter_rule(hosts[2], f"ip saddr {{ {hosts[0]}, {hosts[1]} }} drop")
        violations = []
        if support.wait_until(lambda: links_support.get_metric(isolated_node, "node_is_ready") == 0, 10) == is_control:
            violations.append(f"node_is_ready of data-0-2 is {int(not is_control)}")
        if (cluster.run_command("wait", "--all", "--timeout", 1, check=False).returncode == 0) != is_control:
            violations.append("`wait --all` has the wrong exit status")
        result = cluster.run_command("stop", "data-0-1", check=False)
        print(result.stderr)
        if ("would stop its group" in result.stderr) == is_control:
            violations.append(f"`stop data-0-1` has exited with {result.returncode}")
        return violations


support.run_reproduction(reproduce)
