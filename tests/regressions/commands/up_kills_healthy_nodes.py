"""If one standby cannot start, `cluster up` kills every healthy node that it has started.

Severity: promise
Trigger: ordinary fault
Promise: G6, O4
Expected: `up` reports the standby, the other nodes keep running, and the cluster serves SQL.
Got: no node of the machine runs, after every further `up` too.
Cause: src/cluster/launcher.cc:141 sends SIGKILL to all started nodes as soon as one has exited.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import support


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        cluster.run_command("down")
        if not is_control:
            (cluster.directory / "data" / "data-1-2" / "node.json").write_text("")
        cluster.run_command("up", "--timeout", 20, check=False)
        names = [node["name"] for node in cluster.get_nodes(pid=None) if node["name"] != "data-1-2"]
        return [f"these healthy nodes do not run: {names}"] if names else []


support.run_reproduction(reproduce)
