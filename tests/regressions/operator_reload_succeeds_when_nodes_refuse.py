"""`cluster reload` exits with 0 although every node refuses the configuration and keeps the previous one.

Open: see the known issues in README.md.
Severity: promise
Trigger: operator action
Promise: O3, O6
Expected: a nonzero exit status, with the reason on stderr.
Got: "Sent SIGHUP to 7 nodes" and exit status 0. Only the nodes' logs say "the configuration was not reloaded", so every other change in the
file, such as the address of a replaced member, is ignored too.
Cause: src/cli/cluster_commands.cc:224 and :113 send SIGHUP and do not ask for its result; /status does not report the loaded configuration.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time

import operator_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        if not is_control:
            operator_support.append_group(cluster.directory, group=1)
        result = cluster.run_command("reload", check=False)
        time.sleep(1)
        node_names = sorted(path.stem for path in cluster.directory.glob("logs/*.log") if "was not reloaded" in path.read_text())
        return [f"reload exited with 0, and these nodes refused it: {node_names}"] if result.returncode == 0 and node_names else []


support.run_reproduction(reproduce)
