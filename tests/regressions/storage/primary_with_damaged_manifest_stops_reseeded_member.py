"""If a record of a running primary's MANIFEST has a wrong checksum, a member that is reseeded exits with XX001 after every start, and the primary never notices the damage.

Severity: crash
Trigger: rare fault
Promise: O14, O15
Expected: the damaged member stops or repairs itself, and the empty one recovers. "Damage is never returned or copied" (src/storage/README.md).
Got: the empty member exits 14 times in 30 s, naming its own copy of the MANIFEST, and does not recover.
Cause: src/storage/rocksdb_store.cc:216-217 copies the MANIFEST without reading its records, and the receiver's failed open (rocksdb_store.cc:230) is not
reported to the sender. The same cause as storage/checkpoint_copies_damaged_manifest.py, but a check on the receiver alone does not fix this.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import storage_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY, note text)")
        connection.execute("INSERT INTO entries SELECT generate_series(1, 20000), repeat('x', 200)")
        support.wait_until(lambda: storage_support.is_log_truncated(cluster, "data-0-0"))
        manifest_path = storage_support.get_manifest_path(cluster, "data-0-0")
        if not is_control:
            storage_support.flip_bit(manifest_path, 0)
        storage_support.kill_node(cluster, "data-0-2", empties_directory=True)
        if storage_support.supervise_until_recovered(cluster):
            return []
        lines = storage_support.find_log_lines(cluster, "data-0-2", "stopping")
        return [f"data-0-2 has not recovered after 30 s, and has exited {len(lines)} times: {lines[-1:]}"]


support.run_reproduction(reproduce)
