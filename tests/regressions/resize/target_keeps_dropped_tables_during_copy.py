"""During the copy of remove-group, a remaining group frees the space of no dropped or truncated table.

Severity: promise
Trigger: rare use
Promise: O40; docs/operations.md: "The cluster serves while its buckets move"
Expected: the store shrinks within 30 s of the DROP TABLE, as it does without a resize.
Got: it keeps the table until the resize has switched or is canceled, so a job that reloads a table can fill the disk during a long copy.
Cause: Primary::ProposeCleanup() (datanode/primary.cc) removes no storage while the group imports, because later imports of that storage would stay forever.
Repeats: 1 of 1 runs; control 0 of 1.
"""

import resize_support
import storage_support
import support

TIMEOUT_S = 30


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, store_flush_mb=1) as cluster, support.connect(cluster.urls[0]) as connection:
        connection.execute("CREATE TABLE accounts AS SELECT generate_series(1, 100000) AS id; CREATE TABLE staging (id int PRIMARY KEY, body text)")
        for index in range(200):
            connection.execute("INSERT INTO staging VALUES (%s, %s)", [index, storage_support.generate_text(200_000)])
        primary = cluster.get_nodes(group=0, state="primary")[0]

        def get_size_mib():
            return storage_support.get_metric(primary, "snapshard_store_table_file_bytes") / 2**20

        if not support.wait_until(lambda: get_size_mib() > 10):
            raise RuntimeError(f"the store has only {get_size_mib():.0f} MiB")
        if not is_control:
            with resize_support.run_in_background(cluster, "remove-group", "--max-rows-per-second", 100):
                resize_support.wait_for_copied_rows(cluster)
        connection.execute("DROP TABLE staging")
        if support.wait_until(lambda: get_size_mib() < 5, TIMEOUT_S):
            return []
        return [f"{TIMEOUT_S} s after the DROP TABLE, the store has {get_size_mib():.0f} MiB"]


support.run_reproduction(reproduce)
