"""One fsync of the MANIFEST that fails with EIO destroys a member's store, and its restart deletes its log; if that happens on all three members, the group's data is gone.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare fault
Promise: O14, P1, G2
Expected: each member exits with 58030. After a restart it has its earlier store and its log, and the group serves every acknowledged row.
Got: each member moves its store to store/damaged and discards its log. All three stay recovering.
Cause: after the failed fsync, RocksDB's IngestExternalFiles (src/storage/rocksdb_store.cc:91) deletes the new table files, although the
MANIFEST has the record that names them. The next start takes the missing file for damage and opens an empty store (rocksdb_store.cc:132),
and src/replication/log_recovery.cc:125-133 then removes all log segments, before any peer has supplied a copy.
Repeats: 4 of 4 runs; control 0 of 3.
"""

import contextlib
import errno
import time

import psycopg

import storage_support
import support


def reproduce(is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        connection = support.connect(cluster.urls[0], options="-c statement_timeout=3000")
        connection.execute("CREATE TABLE entries (id bigserial PRIMARY KEY, note text)")
        insert = "INSERT INTO entries (note) SELECT repeat('x', 1000) FROM generate_series(1, 1500)"
        row_count = 0
        while not all(storage_support.is_log_truncated(cluster, name) for name in storage_support.DATA_MEMBERS):
            row_count += connection.execute(insert).rowcount
            time.sleep(1)
        for name in storage_support.DATA_MEMBERS:  # An ingestion syncs twice: for its file numbers, and for its files.
            faults.set_rule(name, "sync", "*/MANIFEST-*", 0 if is_control else errno.EIO, call_number=2)
        for _ in range(5):
            with contextlib.suppress(psycopg.Error):
                row_count += connection.execute(insert).rowcount  # It exceeds store_flush_mb, so every member flushes its store.
            if support.wait_until(lambda: not any(map(faults.has_rule, storage_support.DATA_MEMBERS)), timeout_s=5):
                break
        time.sleep(1)
        for name in storage_support.DATA_MEMBERS:
            storage_support.kill_node(cluster, name)
        storage_support.supervise_until_recovered(cluster, timeout_s=15)
        result = storage_support.run_with_retries(cluster.urls[0], "SELECT count(*) FROM entries", timeout_s=10)
        if isinstance(result, tuple) and result[0] >= row_count:
            return []
        for name in storage_support.DATA_MEMBERS:
            print(*storage_support.find_log_lines(cluster, name, "level=warn")[-2:], sep="\n")
        states = [node["state"] for node in cluster.get_nodes(role="data")]
        return [f"count(*) gives {result!r}; expected {row_count}. The members are {states}"]


support.run_reproduction(reproduce)
