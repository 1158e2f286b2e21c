"""`cluster down` exits with 0 while the nodes of this machine keep running, if `data_directory` was edited first.

Open: see the known issues in README.md.
Severity: promise
Trigger: operator action
Promise: O3, O4
Expected: `down` stops every node of this machine, or exits with an error, as `stop` does.
Got: after an edit of `data_directory` (the first step of moving the data to another disk), `down` exits with 0 and all 7 nodes run and accept
writes. An operator who then copies the directories copies those of running nodes.
Cause: src/cluster/launcher.cc:35 finds processes only through node.lock and skips a node whose file cannot be opened (also with EACCES).
src/cli/cluster_commands.cc:180 lacks the CheckIsDown of line 193, although `status` shows the PIDs. `reload` skips the same nodes.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import operator_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        if not is_control:
            operator_support.write_settings(cluster.directory, data_directory="new_disk")
        result = cluster.run_command("down", check=False)
        running_names = [node["name"] for node in cluster.get_nodes() if node["state"] != "down"]
        return [f"down exited with 0, and these nodes run: {running_names}"] if result.returncode == 0 and running_names else []


support.run_reproduction(reproduce)
