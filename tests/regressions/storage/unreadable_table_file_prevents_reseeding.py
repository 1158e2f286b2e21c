"""A primary with an unreadable table file that no query reads neither exits nor hands over, and a member that lost its directory never recovers, although the third member is intact.

Severity: hang
Trigger: rare fault
Promise: O14, O15
Expected: the primary logs 58030 and exits (docs/operations.md, Failures), or the empty member copies its state from the intact one.
Got: the primary logs "cannot create a checkpoint: 58030" four times a second, and the member is still recovering after 30 s. The group then cannot
fail over.
Cause: src/datanode/group_state.cc:326 stops the node only for XX001, and src/replication/seeding.cc:42 only logs any other failure, so each heartbeat starts
another flush and verification. Only a primary serves checkpoints (seeding.cc:26).
Repeats: 2 of 2 runs; control 0 of 1.
"""

import errno
import time

import storage_support
import support


def reproduce(is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY, note text)")
        connection.execute("INSERT INTO entries SELECT generate_series(1, 20000), repeat('x', 200)")
        support.wait_until(lambda: storage_support.is_log_truncated(cluster, "data-0-0"))
        time.sleep(2)
        table_file = max(storage_support.get_data_directory(cluster, "data-0-0").rglob("*.sst"), key=lambda path: path.stat().st_size)
        if not is_control:
            faults.set_rule("data-0-0", "read", f"*/{table_file.name}", errno.EIO)
        storage_support.kill_node(cluster, "data-0-2", empties_directory=True)
        cluster.run_command("start", "data-0-2")
        if support.wait_until(lambda: cluster.get_nodes(pid=None) or not cluster.get_nodes(state="recovering")):
            storage_support.start_stopped_nodes(cluster)
            faults.remove_rule("data-0-0")  # It would also match a file of the same name in the new store.
            return [] if storage_support.supervise_until_recovered(cluster) else ["the group did not recover within 30 s"]
        lines = storage_support.find_log_lines(cluster, "data-0-0", "58030")
        return [f"after 30 s data-0-2 is still recovering, and data-0-0 still runs after {len(lines)} failed reads: {lines[-1:]}"]


support.run_reproduction(reproduce)
