"""After tables for a further group were appended to cluster.toml, a new coordinator joins the cluster, misses existing rows and commits duplicate primary keys.

Severity: loss
Trigger: operator action
Promise: D10, G1, O7 (docs/configuration.md: the number of groups "cannot change")
Expected: a command or the coordinator refuses the configuration, as nodes with an existing directory do.
Got: `reload`, `add-coordinator` and `start` all exit with 0. The new coordinator finds no row for some existing keys, and an INSERT of such a key
commits, so the table has two rows with one primary key. The nodes of the further group need not run.
Cause: only node.json records the group count (src/cluster/data_directory.cc:39), and a new or emptied coordinator directory takes it from the file.
Neither the link handshake nor the manager's session compares it, so src/cli/node_process.cc:208 maps buckets to groups with another divisor, and
data nodes store rows of buckets that they do not own.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import operator_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        operator_support.run_statements(cluster.urls[0], ["CREATE TABLE accounts (id int PRIMARY KEY)", "INSERT INTO accounts SELECT generate_series(1, 8)"])
        if not is_control:
            operator_support.append_group(cluster.directory, group=2)
        for command in (["reload"], ["add-coordinator", "--host", "127.0.0.1"], ["start", "coordinator-1"]):
            print(*command, "exit status:", cluster.run_command(*command, check=False).returncode)
        new_url = cluster.run_command("url").stdout.split()[1]
        if isinstance(outcome := operator_support.fetch_outcome(new_url, "SELECT 1"), str):
            is_refused = "is configured with 2 data groups, and coordinator-1 with 3" in (cluster.directory / "logs/coordinator-1.log").read_text()
            return [] if is_refused else [f"the log of coordinator-1 does not explain this error: {outcome}"]
        violations = []
        for account_id in range(1, 9):
            if operator_support.fetch_outcome(new_url, f"SET statement_timeout = 2000; SELECT id FROM accounts WHERE id = {account_id}") == []:
                violations.append(f"the new coordinator finds no account {account_id}")
            operator_support.fetch_outcome(new_url, f"SET statement_timeout = 2000; INSERT INTO accounts VALUES ({account_id})")
        account_ids = sorted(row[0] for row in operator_support.fetch_outcome(cluster.urls[0], "TABLE accounts"))
        return violations + ([f"the primary key column holds {account_ids}"] if len(account_ids) != 8 else [])


support.run_reproduction(reproduce)
