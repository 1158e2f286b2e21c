"""One flipped bit at a different offset of each member's log makes the scrubs discard a slot's whole backlog, although each entry has two intact copies.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare fault
Promise: R2, O35, and invariant 10 of src/replication/README.md: "A scrub stops no member and discards no copy".
Expected: the consumer gets all 600 insertions. Its reader already turns to another member if a frame is damaged (src/changelog/write_reader.cc:55-66).
Got: 58P01 "the change log has a gap: no member of group 0 has log index N", for an entry that is intact on all three disks. The slot must be dropped.
Cause: GroupMember::RepairLog() (src/replication/replicated_log.cc:457-468) moves the log's base beyond the damaged extent, and so discards all intact entries
before it. Unlike TruncateLog(), it ignores archive_hold_ and slot_hold_, and it never copies the frame from a peer. The three faults need not overlap: each one
lowers the backlog's copies for good, and replication_is_damaged is 0 in between. The same holds for an archive's backlog (from reading).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg2

import feed_support
import storage_support
import support

ROW_COUNT = 600


def damage_log(cluster, name, text):
    """Flips a bit of text in the member's log, and waits for the end of the repair."""
    for path in (storage_support.get_data_directory(cluster, name) / "log").glob("*.segment"):
        if (offset := path.read_bytes().find(text.encode())) >= 0:
            storage_support.flip_bit(path, offset)
    node = storage_support.get_node(cluster, name)
    return support.wait_until(lambda: storage_support.get_metric(node, "snapshard_replication_damage_detections_total") > 0
                              and storage_support.get_metric(node, "snapshard_replication_is_damaged") == 0)


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1, scrub_interval_s=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY, note text)")
        connection.execute("CREATE PUBLICATION feed FOR TABLE entries")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        notes = [storage_support.generate_text(10_000) for _ in range(ROW_COUNT)]
        for row in enumerate(notes):
            connection.execute("INSERT INTO entries VALUES (%s, %s)", row)
        for name, row_id in zip(storage_support.DATA_MEMBERS[:2 if is_control else 3], [100, 300, 500]):
            if not damage_log(cluster, name, notes[row_id]):
                return [f"{name} has not repaired its log within 30 s"]
        try:
            change_count = len(feed_support.Consumer(cluster.urls[0]).read_committed_changes(connection))
        except psycopg2.Error as error:
            return [f"the stream fails with {error.pgcode}: {str(error).splitlines()[0]}"]
        return [] if change_count == ROW_COUNT else [f"the stream has {change_count} changes; expected {ROW_COUNT}"]


support.run_reproduction(reproduce)
