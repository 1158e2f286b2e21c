"""If reads of table files fail for 2 s while a group's members start, and they are restarted once, as by systemd, each discards its intact store and deletes its log; the group never serves again.

Severity: loss
Trigger: rare fault
Promise: P1, O14
Expected: no byte on any disk was damaged, so the group serves every acknowledged row once reads work again.
Got: all three discard their logs, and 20 s after the fault no statement is served. If the fault hits running members, two do so; the third survives
only through the bug of storage/unreadable_table_file_prevents_reseeding.py.
Cause: src/storage/rocksdb_store.cc:254-262 takes a second failed read for damage, and src/replication/log_recovery.cc:125-133 then deletes the log, which has the
only copy of the commits since the last flush. A member does so even if it holds the group's last copy, and never looks at store/damaged again.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import errno
import time

import storage_support
import support


def reproduce(is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        url = cluster.urls[0]
        with support.connect(url) as connection:
            connection.execute("CREATE TABLE entries (id int PRIMARY KEY, note text)")
            connection.execute("INSERT INTO entries SELECT generate_series(1, 100000), repeat('x', 200)")
        support.wait_until(lambda: all(storage_support.is_log_truncated(cluster, name) for name in storage_support.DATA_MEMBERS))
        cluster.run_command("down")
        faulty_names = storage_support.DATA_MEMBERS[:1] if is_control else storage_support.DATA_MEMBERS
        for name in faulty_names:
            faults.set_rule(name, "read", "*.sst", errno.EIO)
        for _ in range(2):
            storage_support.start_stopped_nodes(cluster)
            time.sleep(1)
        for name in faulty_names:
            faults.remove_rule(name)
        storage_support.supervise_until_recovered(cluster, timeout_s=10)
        result = storage_support.run_with_retries(url, "SELECT count(*) FROM entries", timeout_s=10)
        if result == (100_000,):
            return []
        names = [name for name in faulty_names if storage_support.find_log_lines(cluster, name, "discarding it")]
        return [f"20 s after the fault, count(*) gives {result!r}; expected 100000. These members discarded their logs: {names}"]


support.run_reproduction(reproduce)
