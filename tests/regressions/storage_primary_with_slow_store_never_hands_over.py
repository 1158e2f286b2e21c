"""A primary whose table files take 3 s per read keeps its role beside two healthy standbys, and a single-row UPDATE takes over 20 s.

Open: see the known issues in README.md.
Severity: hang
Trigger: rare fault
Promise: P5, G4
Expected: writes resume within 10 s, for example through a handover, as they do if the reads hang entirely.
Got: the UPDATE takes 21.5 s, and there is no handover.
Cause: src/datanode/monitored_worker.cc:43-45 resets the stall time after any completed file operation, so src/datanode/primary.cc:137 never sees 4 s.
One point miss makes many reads (src/storage/row_cache.cc:176). The rules of the log do not see the store, because the log is only written.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import storage_support
import support


def reproduce(is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        url = cluster.urls[0]
        with support.connect(url) as connection:
            connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text)")
            connection.execute("INSERT INTO accounts SELECT generate_series(1, 100000), 0, repeat('x', 200)")
        time.sleep(2)
        cluster.apply_settings()  # The restart empties the caches.
        cluster.run_command("wait", "--all")
        cluster.run_command("switchover", "data-0-0")
        if not is_control:
            faults.set_rule("data-0-0", "read", "*.sst", delay_s=3)
        duration_s, result = storage_support.measure_statement(url, "UPDATE accounts SET balance = 1 WHERE id = 20000", timeout_s=40)
        primary_names = [node["name"] for node in cluster.get_nodes(role="data", state="primary")]
        return [f"the UPDATE gave {result!r} after {duration_s:.1f} s; the primary is {primary_names}"] if duration_s > 10 else []


support.run_reproduction(reproduce)
