"""After one failed read of a table file, the member's next start reads its whole store before it answers.

Open: see docs/known-issues.md.
Severity: long wait
Trigger: rare fault
Promise: O14
Expected: a start reads an amount that does not depend on the size of the store.
Got: it reads every table file, which takes longer than the 120 s of `cluster start` on a large store.
Cause: RocksDbStore::Open() in src/storage/rocksdb_store.cc calls OpenAndVerify(), because the marker does not name the block that failed.
"""

import storage_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        storage_support.insert_documents(cluster, size_mb=60)
        cluster.run_command("stop", "data-0-2")
        directory = storage_support.get_data_directory(cluster, "data-0-2") / "store" / "current"
        store_size = sum(path.stat().st_size for path in directory.glob("*.sst"))
        log_size = storage_support.get_log_size(cluster, "data-0-2")
        if not is_control:
            (directory / "READ_FAILED").touch()
        cluster.run_command("start", "data-0-2")
        read_size = storage_support.get_read_size(storage_support.get_node(cluster, "data-0-2")) - log_size
        summary = f"the start read {read_size >> 20} MiB besides the log, and the store has {store_size >> 20} MiB"
        print(summary)
        return [summary] if read_size > store_size * 3 // 4 else []


support.run_reproduction(reproduce)
