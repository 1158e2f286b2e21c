#!/usr/bin/python3
"""While a client fills and truncates a one-row staging table several times per 250 ms, no dropped or truncated table is removed from the disk.

Severity: unbounded disk use
Trigger: plain use
Promise: src/storage/README.md: "a dropped table of more than 1 MiB" is "compacted at once".
Expected: the 60 MB of a dropped table leave the store within seconds, because no snapshot can read it.
Got: they stay on every member for as long as the staging table is in use, like those of all later DROP, TRUNCATE and table rewrites.
Cause: src/datanode/primary.cc, ProposeCleanup(): if any dropped storage has a version in the overlay, the whole list is discarded. The list ends at the
reply's horizon, and the versions below that horizon are written back only after this same record. So if each heartbeat interval (250 ms) has a write
and a TRUNCATE of one table, the list always has such a storage, and dropped_through_version never advances. The manager's list grows too.
Repeats: 4 of 4, and with 45c4b11. A stall of the client for one heartbeat interval hides it. With --control the staging table is emptied by DELETE.
"""

import contextlib
import threading
import time

import storage_support
import support

TABLE_SIZE_MB = 60
REMOVAL_TIMEOUT_S = 10


def get_store_size_mb(cluster):
    size = 0
    for path in storage_support.get_data_directory(cluster, "data-0-0").glob("store/current/*.sst"):
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_size
    return size // 1_000_000


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE staging (id int PRIMARY KEY); CREATE TABLE archive (id int PRIMARY KEY, document text)")
        for row_id in range(TABLE_SIZE_MB):
            connection.execute("INSERT INTO archive VALUES (%s, %s)", [row_id, storage_support.generate_text(1_000_000)])
        if not support.wait_until(lambda: get_store_size_mb(cluster) > TABLE_SIZE_MB / 2):
            raise RuntimeError("the rows of archive did not reach the table files")
        is_finished = threading.Event()

        def run_staging_loop():
            with support.connect(cluster.urls[0]) as staging_connection:
                while not is_finished.wait(0.02):
                    staging_connection.execute(f"INSERT INTO staging VALUES (1); {'DELETE FROM' if is_control else 'TRUNCATE'} staging")

        thread = threading.Thread(target=run_staging_loop, daemon=True)
        thread.start()
        time.sleep(1)
        connection.execute("DROP TABLE archive")
        is_removed = support.wait_until(lambda: get_store_size_mb(cluster) < TABLE_SIZE_MB / 4, REMOVAL_TIMEOUT_S)
        size_mb = get_store_size_mb(cluster)
        is_finished.set()
        thread.join()
        return [] if is_removed else [f"the store has {size_mb} MB of table files {REMOVAL_TIMEOUT_S} s after DROP TABLE"]


if __name__ == "__main__":
    support.run_reproduction(reproduce)
