"""If a source's primary hangs in a read of its store during the copy, the resize never continues, and the primary never hands over.

Severity: hang
Trigger: ordinary fault
Promise: G4, O40; docs/operations.md: "The move itself continues without the command, and after any node's failure"
Expected: the primary hands over after about 4 s, as for a query's read, and a healthy standby finishes the copy.
Got: the progress stays at "copies to group 1" for as long as the read hangs. All members look healthy, and nothing is logged.
Cause: the scans of an export and of a purge run on ReadWorkers::move_worker, which neither Primary::IsBlockedByStore() nor
Primary::HasSlowReads() (datanode/primary.cc) examines.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import subprocess

import resize_support
import storage_support
import support

RESIZE_TIMEOUT_S = 30


def reproduce(is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(
            group_count=1, coordinator_count=1, store_flush_mb=1, cache_size_mb=16) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        for first_id in range(0, 4000, 500):
            connection.execute("INSERT INTO documents SELECT id, %s FROM generate_series(%s::int, %s::int) AS id",
                               (storage_support.generate_text(10_000), first_id, first_id + 499))
        cluster.run_command("wait", "--all")
        with resize_support.run_in_background(cluster, "add-group", "--max-rows-per-second", 100):
            resize_support.wait_for_copied_rows(cluster)
        primary_name = cluster.get_nodes(group=0, state="primary")[0]["name"]
        if not is_control:
            faults.set_rule(primary_name, "read", "*/store/*", delay_s=1000)
        with resize_support.run_in_background(cluster, "resize", "--groups", 2, "--max-rows-per-second", 250_000) as process:
            try:
                process.wait(RESIZE_TIMEOUT_S)
                return []
            except subprocess.TimeoutExpired:
                return [f"the resize has not ended after {RESIZE_TIMEOUT_S} s; the primary was {primary_name}, and is "
                        f"{[node['name'] for node in cluster.get_nodes(group=0, state='primary')]}; {resize_support.get_progress(cluster)}"]


support.run_reproduction(reproduce)
