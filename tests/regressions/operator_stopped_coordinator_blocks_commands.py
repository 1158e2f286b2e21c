"""While one of two coordinators is down, `cluster wait` and `cluster rebalance` time out, although the cluster serves SQL.

Open: see the known issues in README.md.
Severity: promise
Trigger: ordinary fault
Promise: O4, O9
Expected: `wait` "returns when the cluster serves SQL", and `rebalance`, which needs no coordinator, runs.
Got: both exit with 1 after their timeout: "coordinator-1 is down and not ready". Step 4 of "Replace a member" and a rolling restart use them.
Cause: src/cluster/launcher.cc:109 requires every coordinator to reach all groups; src/cli/cluster_commands.cc:239 waits for the same.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import operator_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        if not is_control:
            cluster.run_command("stop", "coordinator-1")
        operator_support.run_statements(cluster.urls[0], ["CREATE TABLE payments (id int)", "INSERT INTO payments VALUES (1)"])
        results = {subcommand: cluster.run_command(subcommand, "--timeout", 8, check=False) for subcommand in ("wait", "rebalance")}
        return [f"{subcommand}: {result.stderr.strip()}" for subcommand, result in results.items() if result.returncode != 0]


support.run_reproduction(reproduce)
