"""While one member is down, a restart of another one reads all of the log that is retained for it, and the group accepts no write until then.

Severity: long wait
Trigger: two ordinary faults
Promise: P5
Expected: a start reads the entries that the store lacks, and a few further segments.
Got: it reads every segment. The retained log grows to the size of the store, up to 32 GiB, and further while a member is catching up.
Cause: OpenLog() in src/replication/log_recovery.cc built the index of the log from all frames.
"""

import storage_support
import support

SIZE_MB = 100
MIN_SUMMARY_BYTES = 350  # About half of the log, at 50 bytes for each segment.


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        if not is_control:
            storage_support.kill_node(cluster, "data-0-2")
        storage_support.insert_documents(cluster, SIZE_MB)
        # A start must read the entries that are not durable in the store. After a burst, the member
        # requests the last flush only after 20 s, and then summarizes the segments before it.
        summary_path = storage_support.get_data_directory(cluster, "data-0-1") / "log" / "summary"
        support.wait_until(lambda: summary_path.exists() and summary_path.stat().st_size >= MIN_SUMMARY_BYTES, 60)
        storage_support.kill_node(cluster, "data-0-1")
        cluster.run_command("start", "data-0-1")
        read_size = storage_support.get_read_size(storage_support.get_node(cluster, "data-0-1"))
        summary = f"the start read {read_size >> 20} MiB after {SIZE_MB} MB of writes"
        print(summary)
        return [summary] if read_size > SIZE_MB * 10**6 else []


support.run_reproduction(reproduce)
