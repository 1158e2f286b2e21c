"""A member keeps its whole damaged store in store/damaged after it has been repaired, so the disk space is never freed.

Severity: resource leak
Trigger: rare fault
Promise: O14 (src/storage/README.md keeps the directory in case no peer has an intact copy)
Expected: the directory is removed once the member has a peer's copy, or at its next start.
Got: it remains after the repair and a restart. docs/operations.md does not tell the operator to remove it.
Cause: RocksDbStore::Open() (src/storage/rocksdb_store.cc) removes it only to replace it with the next damaged store.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import storage_support
import support

MEMBER = "data-0-2"


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE entries (id bigserial PRIMARY KEY, note text)")
        while not all(storage_support.is_log_truncated(cluster, name) for name in storage_support.DATA_MEMBERS):
            connection.execute("INSERT INTO entries (note) VALUES (%s)", [storage_support.generate_text(100_000)])
            time.sleep(0.1)
        storage_support.kill_node(cluster, MEMBER)
        if not is_control:
            storage_support.flip_bit(storage_support.get_manifest_path(cluster, MEMBER), 10)
        cluster.run_command("start", MEMBER)
        cluster.run_command("wait", "--all")
        storage_support.kill_node(cluster, MEMBER)
        cluster.run_command("start", MEMBER)
        cluster.run_command("wait", "--all")
        directory = storage_support.get_data_directory(cluster, MEMBER) / "store" / "damaged"
        if support.wait_until(lambda: not directory.exists(), timeout_s=5):
            return []
        return [f"{MEMBER} has recovered and restarted, and store/damaged still has {sum(path.stat().st_size for path in directory.iterdir())} bytes"]


support.run_reproduction(reproduce)
