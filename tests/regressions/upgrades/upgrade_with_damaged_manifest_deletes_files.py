"""At the first start after an upgrade, a member with a damaged MANIFEST deletes its newer table files; if all three do, the rows are gone.

Severity: loss
Trigger: rare fault
Promise: O14, G3
Expected: the group serves all rows, or each member keeps its table files, as it does if this release wrote the MANIFEST (the control).
Got: all three members delete table files whose rows are no longer in the log, and the group does not serve.
Cause: RecoverManifest() (src/storage/rocksdb_manifest.cc) checks nothing without a SYNCED_SIZE file, which earlier releases did not write.
  RocksDB takes the damaged record for a torn tail, and removes the files that the later records name.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import storage_support
import support


def read_table_files(cluster, name):
    return {path.read_bytes() for path in storage_support.get_data_directory(cluster, name).rglob("*.sst")}


def reproduce(is_control):
    released_binary = None if is_control else support.arguments.released_binary
    with support.start_cluster(group_count=1, coordinator_count=1, binary=released_binary, store_flush_mb=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE entries (id bigserial PRIMARY KEY, note text)")
        paths = {name: storage_support.get_manifest_path(cluster, name) for name in storage_support.DATA_MEMBERS}
        record_offsets = {name: path.stat().st_size for name, path in paths.items()}
        row_count = 0
        while not all(storage_support.is_log_truncated(cluster, name) for name in paths):
            row_count += connection.execute("INSERT INTO entries (note) SELECT repeat('x', 1000) FROM generate_series(1, 100)").rowcount
            time.sleep(0.2)
        cluster.run_command("down")
        table_files = {name: read_table_files(cluster, name) for name in paths}
        for name, path in paths.items():
            storage_support.flip_length_bit(path, record_offsets[name])
            if not is_control and released_binary is None:  # Gives the store the files of an earlier release.
                path.with_name(path.name.replace("MANIFEST", "SYNCED_SIZE")).unlink()
        cluster.binary = support.arguments.binary
        storage_support.start_stopped_nodes(cluster)
        result = storage_support.run_with_retries(cluster.urls[0], "SELECT count(*) FROM entries", timeout_s=10)
        if isinstance(result, tuple):
            return [] if result == (row_count,) else [f"count(*) is {result[0]}; expected {row_count}"]
        return [f"the group does not serve, and {name} deleted {len(deleted_files)} of its {len(table_files[name])} table files"
                for name in paths if (deleted_files := table_files[name] - read_table_files(cluster, name))]


support.run_reproduction(reproduce)
