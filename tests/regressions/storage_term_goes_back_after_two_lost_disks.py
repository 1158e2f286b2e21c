"""If two members of a data group lose their directories while the third missed a failover, the group elects a primary but never serves again.

Open: see the known issues in README.md.
Severity: hang
Trigger: rare fault
Promise: O15, P5
Expected: the third member holds the data, the others copy it, and the group serves (docs/operations.md, Failures). No commit was made while it was down.
Got: status shows a primary and two standbys, but 30 s later every statement still waits.
Cause: the members learn the term only from each other (src/replication/raft.cc:188), so the new primary's term is below the one that the manager
has registered. src/manager/manager_state.cc:115 ignores its registration, src/datanode/coordinator_link.cc:89 refuses the coordinators, and
src/datanode/primary.cc:99 sees the higher registered_term in each heartbeat reply without acting on it.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import storage_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        with support.connect(url) as connection:
            connection.execute("CREATE TABLE accounts (id int PRIMARY KEY)")
            connection.execute("INSERT INTO accounts SELECT generate_series(1, 100)")
        cluster.run_command("wait", "--all")
        cluster.run_command("verify")
        storage_support.kill_node(cluster, "data-0-2")
        for name in [] if is_control else ["data-0-1", "data-0-0"]:
            cluster.run_command("switchover", name)
            cluster.run_command("wait")
        for name in ["data-0-1", "data-0-0"]:
            storage_support.kill_node(cluster, name, empties_directory=True)
        storage_support.start_stopped_nodes(cluster)
        result = storage_support.run_with_retries(url, "SELECT count(*) FROM accounts", timeout_s=30)
        if result == (100,):
            return []
        states = [node["state"] for node in cluster.get_nodes(role="data")]
        return [f"30 s after the restart the members are {states}, and count(*) gives {result!r}; expected 100"]


support.run_reproduction(reproduce)
