"""In a group without new writes, a standby with a damaged log and a damaged store downloads checkpoint after checkpoint, and silently discards each.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare fault
Promise: O35: a member "repairs what it finds while it runs" (docs/operations.md).
Expected: replication_is_damaged returns to 0, as it does within 3 s if only the store is damaged.
Got: it is still 1 after 40 s and six complete transfers. No log says why. The delay between attempts doubles up to 1 h, so the damage outlasts the idle period.
Cause: the log's repair flushes the standby's own state, and moves its log's base to its last index (replicated_log.cc:463). The primary's checkpoint has the
replay_index of its last write-back job (group_state.cc:655), which is older if entries without writes have followed, such as those of an election.
Seeding::HandleDownload() (seeding.cc:114-119) needs that position in the log, and removes the download. The primary should advance its replay index first.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import storage_support
import support

DAMAGED_MEMBER = "data-0-2"


def get_metric(cluster, name):
    return storage_support.get_metric(storage_support.get_node(cluster, DAMAGED_MEMBER), f"snapshard_replication_{name}")


def wait_for_repair(cluster, previous_detection_count):
    return support.wait_until(lambda: get_metric(cluster, "damage_detections_total") > previous_detection_count
                              and get_metric(cluster, "is_damaged") == 0, timeout_s=40)


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1, scrub_interval_s=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY, note text)")
        connection.execute("INSERT INTO entries SELECT generate_series(1, 20000), repeat('x', 200)")
        # Writes the table files, and starts a new segment.
        connection.execute("VACUUM FULL entries")
        for row_id in range(150):
            connection.execute("INSERT INTO entries VALUES (%s)", [-row_id])
        time.sleep(3)
        cluster.run_command("switchover", "data-0-1")
        time.sleep(2)
        directory = storage_support.get_data_directory(cluster, DAMAGED_MEMBER)
        if not is_control:
            storage_support.flip_bit(min((directory / "log").glob("*.segment")), 1000)
            if not wait_for_repair(cluster, 0):
                return [f"{DAMAGED_MEMBER} has not repaired its log within 40 s"]
        detection_count = get_metric(cluster, "damage_detections_total")
        storage_support.flip_bit(max((directory / "store" / "current").glob("*.sst"), key=lambda path: path.stat().st_size), 100)
        if wait_for_repair(cluster, detection_count):
            return []
        transfer_count = len(storage_support.find_log_lines(cluster, "data-0-1", "sending a checkpoint"))
        return [f"{DAMAGED_MEMBER} still has a damaged store after 40 s and {transfer_count} checkpoints from an intact primary"]


support.run_reproduction(reproduce)
