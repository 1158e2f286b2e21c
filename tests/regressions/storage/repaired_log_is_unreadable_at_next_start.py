"""A log whose first sector a scrub has "repaired" is unreadable at the next start, with every commit that was written after the repair.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare fault
Promise: O35, G2, and invariant 10 of src/replication/README.md: "a new frame follows it, so a start skips the damage". journal/scrubbing.md: "damage to
all three logs is repaired".
Expected: once each member has repaired its log and reports replication_is_damaged 0, a restart keeps all 200 rows, as it does if the second sector is damaged.
Got: each member logs "the header of ... has an invalid checksum" and "damaged after index 0", and exits with XX001 "no member has an intact copy" at every start.
Data groups and the managers do so. With one damaged member, that member acknowledges commits that it cannot read back, so the group has one copy fewer.
Cause: a segment's header (128 bytes) and its first frame share a sector, so a bad sector destroys both. GroupMember::RepairLog() (replicated_log.cc:457)
appends the new frame, and all later ones, to the same segment, and never rewrites the header. LogReplay::RecoverSalt() (log_recovery.cc:52-54) can take the salt
only from the first frame, so the start ignores the whole segment. A repair should start a new segment. That would also end a second effect: new frames extend the
damaged extent (segment_index.cc:21), so each later pass reports the same damage, and discards the intact entries since.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import storage_support
import support

SECTOR_SIZE = 512


def insert_rows(connection, ids):
    for row_id in ids:
        connection.execute("INSERT INTO entries VALUES (%s)", [row_id])


def is_repaired(cluster, name):
    node = storage_support.get_node(cluster, name)
    return (storage_support.get_metric(node, "snapshard_replication_damage_detections_total") > 0
            and storage_support.get_metric(node, "snapshard_replication_is_damaged") == 0)


def check_group(member_names, damaged_offset):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1, scrub_interval_s=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY)")
        # The members rewrite their last block of 4 KiB from memory, so the log must extend beyond the first one.
        insert_rows(connection, range(150))
        for name in member_names:
            path = min((storage_support.get_data_directory(cluster, name) / "log").glob("*.segment"))
            storage_support.overwrite_bytes(path, damaged_offset, bytes(SECTOR_SIZE))
            if not support.wait_until(lambda: is_repaired(cluster, name)):
                return [f"{name} has not repaired its log within 30 s"]
        insert_rows(connection, range(150, 200))
        time.sleep(1)
        cluster.run_command("down")
        cluster.run_command("up", "--timeout", 15, check=False)
        result = storage_support.run_with_retries(cluster.urls[0], "SELECT count(*) FROM entries", timeout_s=5)
        if result == (200,):
            return []
        return [f"after the repair of {member_names} and a restart, count(*) gives {result!r}; expected 200: "
                f"{storage_support.find_log_lines(cluster, member_names[0], 'stopping')[-1:]}"]


def reproduce(is_control):
    damaged_offset = SECTOR_SIZE if is_control else 0
    return check_group(storage_support.DATA_MEMBERS, damaged_offset) + check_group(storage_support.MANAGERS, damaged_offset)


support.run_reproduction(reproduce)
