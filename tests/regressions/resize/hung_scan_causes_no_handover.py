"""If the reads of a source primary's store hang, the copy of a resize stops, and the primary never hands over.

Severity: hang
Trigger: ordinary fault
Promise: O40, G4; docs/operations.md: "The move itself continues without the command, and after any node's failure"
Expected: the primary hands over after about 4 s, and the resize ends, because both standbys are healthy.
Got: the progress stays at "copies to group 1" for as long as the reads hang, unless a request also reads the disk.
Cause: the rules for slow reads covered the workers of requests, and not ReadWorkers::move_worker (datanode/read_workers.h).
Repeats: 1 of 1 runs; control 0 of 1.
"""

import resize_support
import storage_support
import support

ROW_COUNT = 50_000
TIMEOUT_S = 45


def reproduce(is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1, cache_size_mb=16) as cluster:
        with support.connect(cluster.urls[0]) as connection:
            connection.execute("CREATE TABLE items (id int PRIMARY KEY, note text)")
            connection.execute(f"INSERT INTO items SELECT n, repeat(md5(n::text), 20) FROM generate_series(1, {ROW_COUNT}) n")
        cluster.apply_settings()  # The restart empties the caches.
        cluster.run_command("wait", "--all")
        with resize_support.run_in_background(cluster, "add-group", "--max-rows-per-second", 100):
            resize_support.wait_for_copied_rows(cluster)
        primary_name = cluster.get_nodes(group=0, state="primary")[0]["name"]
        if not is_control:
            faults.set_rule(primary_name, "read", "*/store/*", delay_s=1000)
        with resize_support.run_in_background(cluster, "resize", "--groups", 2, "--max-rows-per-second", 250_000) as process:
            has_ended = support.wait_until(lambda: process.poll() == 0, TIMEOUT_S)
            progress = resize_support.get_progress(cluster)
        faults.remove_rule(primary_name)
        return [] if has_ended else [f"after {TIMEOUT_S} s, the progress is {progress!r}"]


support.run_reproduction(reproduce)
