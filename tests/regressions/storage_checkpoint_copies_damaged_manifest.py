"""After one flipped bit in a data primary's MANIFEST, a member that is reseeded from it serves an earlier state: acknowledged rows are missing, without any error.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare fault
Promise: G3, O14, O15, P1
Expected: the damage is detected (XX001 or a repair), and every member that becomes a standby has all acknowledged rows.
Got: the member reports itself ready. After a switchover to it, count(*) is 1,000 of 2,300.
Cause: src/storage/rocksdb_store.cc:216 verifies only table files, and the checkpoint copies the MANIFEST from the disk. The receiver takes
the damaged record for a torn tail. src/datanode/group_state.cc:336-341 accepts the earlier progress, and
src/replication/replicated_log.cc:269 continues after the sender's index without comparing the two, so the entries in between are never applied.
Repeats: 4 of 4 runs; control 0 of 3.
"""

import time

import storage_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY, note text)")
        manifest_path = storage_support.get_manifest_path(cluster, "data-0-0")
        row_count = 0
        for _ in range(2):  # Each round ends with a flush of the store.
            record_offset = manifest_path.stat().st_size
            while manifest_path.stat().st_size == record_offset or not storage_support.is_log_truncated(cluster, "data-0-0"):
                connection.execute(f"INSERT INTO entries SELECT {row_count} + n, repeat('x', 1000) FROM generate_series(1, 100) n")
                row_count += 100
                time.sleep(0.2)
        time.sleep(1)
        if not is_control:
            storage_support.flip_length_bit(manifest_path, record_offset)
        storage_support.kill_node(cluster, "data-0-1", empties_directory=True)
        if not storage_support.supervise_until_recovered(cluster):
            return ["data-0-1 did not recover within 30 s"]
        cluster.run_command("switchover", "data-0-1")
        result = storage_support.run_with_retries(cluster.urls[0], "SELECT count(*) FROM entries")
        return [] if result == (row_count,) else [f"count(*) on the reseeded member is {result}; expected {row_count}"]


support.run_reproduction(reproduce)
