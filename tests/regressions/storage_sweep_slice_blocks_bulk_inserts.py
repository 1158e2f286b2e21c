"""After the ROLLBACK of a small bulk INSERT, every other bulk INSERT on the group waits until 20,000 existing rows, of any size, have been read from the disk.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: P5, L14
Expected: an INSERT of 10,000 integers into another table takes milliseconds, as in the control, which has the same disk (5 MB/s of reads).
Got: with 200 MB in the table of the rolled back INSERT, it takes 19 s.
Cause: a sweep covers everything between the lowest and the highest spilled key (src/storage/bulk_load_table.cc:41-43), and a slice is limited in keys only
(src/storage/row_store.cc:13,136). It runs within the write-back jobs (src/datanode/group_state.cc:243-246,286), for which spills wait, and all
prepares once 256 MiB have queued. The history sweep has the same limit.
Repeats: 2 of 2 runs; control 0 of 2.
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
        for name in storage_support.DATA_MEMBERS:
            faults.set_rule(name, "read", "*.sst", bytes_per_second=5e6)
        connection.execute("BEGIN")
        connection.execute("INSERT INTO documents SELECT (20000 + n) * (n % 2 * 2 - 1) FROM generate_series(1, 30000) n")
        connection.execute("COMMIT" if is_control else "ROLLBACK")
        time.sleep(0.5)
        duration_s, result = storage_support.measure_statement(url, "INSERT INTO entries SELECT generate_series(1, 10000)", timeout_s=60)
        print(f"the INSERT took {duration_s:.2f} s")
        return [f"the INSERT into another table gave {result!r} after {duration_s:.1f} s"] if duration_s > 10 else []


support.run_reproduction(reproduce)
