"""A manager primary that finds a damaged table file while it creates a checkpoint keeps running, and a manager that lost its directory never recovers.

Severity: hang
Trigger: rare fault
Promise: O14, O15
Expected: the primary exits with XX001, as a data primary does, or the empty member copies its state from the intact one.
Got: after one flipped bit, the primary logs "cannot create a checkpoint: XX001" four times a second, and the member is still recovering after 30 s.
Cause: src/manager/manager_store.cc:130-138 lacks the stop_node() of src/datanode/group_state.cc:326, and src/replication/seeding.cc:42 only logs the error.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import storage_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY)")
        connection.execute("BEGIN; INSERT INTO entries VALUES (1); ROLLBACK")
        while not storage_support.is_log_truncated(cluster, "manager-0"):  # The comments fill the manager's log.
            connection.execute(f"COMMENT ON TABLE entries IS '{storage_support.generate_text(100_000)}'")
            time.sleep(0.2)
        table_files = storage_support.get_data_directory(cluster, "manager-0").rglob("*.sst")
        aborted_ids_file = min(table_files, key=lambda path: path.stat().st_size)
        if not is_control:
            storage_support.flip_bit(aborted_ids_file, 5)
        storage_support.kill_node(cluster, "manager-2", empties_directory=True)
        cluster.run_command("start", "manager-2")
        if support.wait_until(lambda: cluster.get_nodes(pid=None) or not cluster.get_nodes(state="recovering")):
            return [] if storage_support.supervise_until_recovered(cluster) else ["the group did not recover within 30 s"]
        lines = storage_support.find_log_lines(cluster, "manager-0", "XX001")
        return [f"after 30 s manager-2 is still recovering, and manager-0 still runs after {len(lines)} failed checkpoints: {lines[-1:]}"]


support.run_reproduction(reproduce)
