"""A member whose MANIFEST has a flipped length bit or a zeroed record header reports no damage, and deletes its newer table files and its log; if no peer has an intact copy, the rows are gone.

Severity: loss
Trigger: rare fault
Promise: O14, G3
Expected: XX001 or a repair. A damaged store is kept in store/damaged in case no peer has a copy (src/storage/README.md, invariant 6).
Got: with one such fault on each member, all three delete their table files without logging an error, and the group does not serve again.
Cause: RocksDB's reader, also as patched in cmake/rocksdb.cmake:44-47, takes the record for a torn tail, so DB::Open (src/storage/rocksdb_store.cc:242)
succeeds and removes the files that the later records name. src/replication/log_recovery.cc:125-133 then removes the log. Nothing records the
index that the store had flushed, with which a start could tell this from an old disk.
Repeats: 4 of 4 runs; control 0 of 3.
"""

import time

import storage_support
import support


def list_table_files(cluster, name):
    return {path.read_bytes() for path in storage_support.get_data_directory(cluster, name).rglob("*.sst")}


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE entries (id bigserial PRIMARY KEY, note text)")
        paths = {name: storage_support.get_manifest_path(cluster, name) for name in storage_support.DATA_MEMBERS}
        record_offsets = {name: path.stat().st_size for name, path in paths.items()}
        row_count = 0
        while not all(storage_support.is_log_truncated(cluster, name) for name in paths):
            row_count += connection.execute("INSERT INTO entries (note) SELECT repeat('x', 1000) FROM generate_series(1, 100)").rowcount
            time.sleep(0.2)
        cluster.run_command("down")
        table_files = {name: list_table_files(cluster, name) for name in paths}
        if not is_control:
            storage_support.flip_length_bit(paths["data-0-0"], record_offsets["data-0-0"])
            for name in ["data-0-1", "data-0-2"]:
                storage_support.overwrite_bytes(paths[name], record_offsets[name], bytes(7))
        storage_support.start_stopped_nodes(cluster)
        result = storage_support.run_with_retries(cluster.urls[0], "SELECT count(*) FROM entries", timeout_s=10)
        if isinstance(result, tuple):
            return [] if result == (row_count,) else [f"count(*) is {result[0]}; expected {row_count}"]
        violations = []
        for name in paths:
            if not storage_support.find_log_lines(cluster, name, "no member has an intact copy"):
                violations.append(f"the group does not serve, and {name} has not logged the reason")
            if deleted_files := table_files[name] - list_table_files(cluster, name):
                error_count = len(storage_support.find_log_lines(cluster, name, "level=error"))
                violations.append(f"the group does not serve, and {name} deleted {len(deleted_files)} of its {len(table_files[name])} table files; it logged {error_count} errors")
        return violations


support.run_reproduction(reproduce)
