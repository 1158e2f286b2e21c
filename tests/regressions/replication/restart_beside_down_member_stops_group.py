"""While one member is down, a clean restart of a second one stops its group until an operator acts.

Severity: outage
Trigger: two ordinary faults
Promise: P5
Expected: writes resume after the restart, also if it has emptied the member's directory.
Got: the restarted member waits for the absent one. For the managers, the whole cluster stops.
Cause: a restarted member awaited the terms of both peers (src/replication/raft.cc), whatever they had missed.
"""

import storage_support
import support

GROUP_NAMES = ["manager", "data-0"]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, voter_removal_delay_s=1) as cluster:
        storage_support.run_with_retries(cluster.urls[0], "CREATE TABLE entries (id int PRIMARY KEY)")
        cluster.run_command("wait", "--all")
        for group_name in [] if is_control else GROUP_NAMES:
            storage_support.kill_node(cluster, f"{group_name}-2")
        for group_name in [] if is_control else GROUP_NAMES:
            support.wait_until(lambda: any(storage_support.find_log_lines(cluster, f"{group_name}-{index}", "is no voter") for index in (0, 1)))
        restarts = [(0, False), (1, True), (0, True)]
        for row_id, (index, empties_directory) in enumerate([*restarts, (None, False)]):
            result = storage_support.run_with_retries(cluster.urls[0], f"INSERT INTO entries VALUES ({row_id}) ON CONFLICT DO NOTHING", 60)
            if result != ():
                return [f"the write after {row_id} restarts gave {result!r}"]
            for name in [] if index is None else [f"{group_name}-{index}" for group_name in GROUP_NAMES]:
                storage_support.kill_node(cluster, name, empties_directory)
                cluster.run_command("start", name)
                storage_support.wait_for_state(cluster, name, ("standby", "primary"))
        storage_support.start_stopped_nodes(cluster)
        cluster.run_command("wait", "--all")
        for group_name in GROUP_NAMES:
            storage_support.kill_node(cluster, f"{group_name}-0")
        result = storage_support.run_with_retries(cluster.urls[0], "SELECT count(*) FROM entries", 60)
        return [] if result == (len(restarts) + 1,) else [f"after the absent members' return, the count gave {result!r}"]


support.run_reproduction(reproduce)
