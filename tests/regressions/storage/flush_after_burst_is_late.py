"""After a burst of writes, a member flushes its store up to 20 s late, so a restart replays more of the log than store_flush_mb.

Open: see docs/known-issues.md.
Severity: long wait
Trigger: one ordinary fault
Promise: P5
Expected: the store gets a table file within 10 s of writes that exceed store_flush_mb.
Got: it gets one after 20 s.
Cause: a flush omits the commits above the horizon, and TruncateLog() in src/replication/replicated_log.cc repeats its request only after further writes or kFlushRequestInterval.
"""

import storage_support
import support

SIZE_MB = 4


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        storage_support.insert_documents(cluster, SIZE_MB)
        member = storage_support.get_node(cluster, "data-0-1")
        timeout_s = 60 if is_control else 8
        is_flushed = support.wait_until(lambda: storage_support.get_metric(member, "snapshard_store_table_file_bytes") > 10**6, timeout_s)
        return [] if is_flushed else [f"the store has no flushed rows {timeout_s + 2} s after {SIZE_MB} MB of writes"]


support.run_reproduction(reproduce)
