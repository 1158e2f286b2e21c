"""If the source of a copy of the store stays down, the receiver discards its files and copies the whole store from the new primary.

Open: see docs/known-issues.md.
Severity: long wait
Trigger: two ordinary faults
Promise: O15
Expected: the copy continues from the other peer, and receives about one store in total.
Got: it receives the files of the first source, and then the whole store of the second.
Cause: each member compacts its own store, so two members have no table file in common (src/replication/seeding_source.h).
"""

import storage_support
import support

RECEIVER = "data-0-2"
SIZE_MB = 60


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1, seeding_mb_per_s=16) as cluster:
        storage_support.insert_documents(cluster, SIZE_MB)
        # Otherwise the member catches up from the log. After a burst, the flush that truncates the log can take 20 s to start.
        assert support.wait_until(lambda: all(storage_support.is_log_truncated(cluster, name) for name in storage_support.DATA_MEMBERS), 90)
        storage_support.kill_node(cluster, RECEIVER, empties_directory=True)
        cluster.run_command("start", RECEIVER)
        receiver = storage_support.get_node(cluster, RECEIVER)

        def get_received_mb():
            return storage_support.get_metric(receiver, "snapshard_replication_seeding_received_bytes_total") / 1e6

        assert support.wait_until(lambda: get_received_mb() > SIZE_MB / 2), "the copy did not start"
        source = cluster.get_nodes(role="data", state="primary")[0]["name"]
        cluster.run_command("switchover", next(name for name in storage_support.DATA_MEMBERS if name not in (source, RECEIVER)))
        if not is_control:
            storage_support.kill_node(cluster, source)
        assert support.wait_until(lambda: storage_support.find_log_lines(cluster, RECEIVER, "installing a checkpoint"), 60), "the copy did not end"
        summary = f"the member received {get_received_mb():.0f} MB for a store of {SIZE_MB} MB"
        print(summary)
        return [summary] if get_received_mb() > SIZE_MB * 1.3 else []


support.run_reproduction(reproduce)
