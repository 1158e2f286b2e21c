"""When a standby returns with an empty disk, every INSERT or COPY of over 4,096 rows on its group waits until the primary has read its whole store.

Open: see the known issues in README.md.
Severity: hang
Trigger: ordinary fault
Promise: P5, O15
Expected: writes resume within 10 s; docs/guarantees.md gives 0.1-0.7 s for a standby that fails in any way.
Got: with a store of 200 MB and reads of 10 MB/s, an INSERT of 10,000 integers takes 21 s.
Cause: src/datanode/group_state.cc:324 creates the checkpoint on the only write-back thread, and src/storage/rocksdb_store.cc:216 verifies every block
there. Spills wait for that thread, and so do all prepares once 256 MiB of commits have queued (src/datanode/request.cc:128). The wait grows with the store.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import storage_support
import support


def reproduce(is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1, cache_size_mb=16) as cluster:
        url = cluster.urls[0]
        connection = support.connect(url)
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY)")
        connection.execute(f"INSERT INTO documents SELECT generate_series(1, 20000), '{storage_support.generate_text(10_000)}'")
        time.sleep(3)
        for name in storage_support.DATA_MEMBERS:  # 200 MB at 10 MB/s take as long as 10 GB at 500 MB/s.
            faults.set_rule(name, "read", "*.sst", bytes_per_second=10e6)
        storage_support.kill_node(cluster, "data-0-2", empties_directory=not is_control)
        cluster.run_command("start", "data-0-2")
        support.wait_until(lambda: storage_support.find_log_lines(cluster, "data-0-0", "sending a checkpoint"), timeout_s=3)
        duration_s, result = storage_support.measure_statement(url, "INSERT INTO entries SELECT generate_series(1, 10000)", timeout_s=60)
        print(f"the INSERT took {duration_s:.2f} s")
        return [f"an INSERT of 10,000 integers gave {result!r} after {duration_s:.1f} s"] if duration_s > 10 else []


support.run_reproduction(reproduce)
