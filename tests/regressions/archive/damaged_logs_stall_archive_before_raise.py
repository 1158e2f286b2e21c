"""Before `raise-version`, one damaged entry at a different index of each member's log stops the archive, although each entry has two intact copies.

Severity: promise
Trigger: rare fault
Promise: R7, O35, and invariant 12 of src/replication/README.md.
Expected: once the archive is writable again, the members upload the whole backlog in turn.
Got: no member uploads anything more, and no new base backup can be restored. 3f5e11b6 left a gap, and continued after it.
Cause: a read of the log failed as a whole at a damaged extent, so no member uploaded the entries before its own damage.
    At cluster version 4 a repair neither fetches nor discards an entry that the archive holds.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import datetime
import re
import tempfile
from pathlib import Path

import archive_support
import operator_support
import storage_support
import support

ROW_COUNT = 400
DAMAGED_ROW_IDS = [50, 150, 350]  # By member. Each is in another segment.


def damage_log(cluster, name, text):
    """Flips a bit of text in the member's log, and waits until its scrub has found that."""
    for path in (storage_support.get_data_directory(cluster, name) / "log").glob("*.segment"):
        if (offset := path.read_bytes().find(text.encode())) >= 0:
            storage_support.flip_bit(path, offset)
    node = storage_support.get_node(cluster, name)
    if not support.wait_until(lambda: storage_support.get_metric(node, "snapshard_replication_damage_detections_total") > 0):
        raise RuntimeError(f"{name} has not detected the damage within 30 s")


def reproduce(is_control):
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as parent, archive_support.manage_new_cluster() as cluster:
        location = Path(parent) / "archive"
        location.mkdir()
        archive_support.create_cluster_of_version(cluster, 4)
        operator_support.write_settings(cluster.directory, archive_location=str(location), archive_interval_ms=100, scrub_interval_s=1, store_flush_mb=1)
        archive_support.start_nodes(cluster)
        archive_support.wait_for_base_backup(location)
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY, note text)")

        # A file at the archive's path fails every upload.
        moved_location = location.rename(Path(parent) / "moved")
        location.touch()
        notes = [storage_support.generate_text(10_000) for _ in range(ROW_COUNT)]
        for row in enumerate(notes):
            connection.execute("INSERT INTO entries VALUES (%s, %s)", row)
        for name, row_id in zip(storage_support.DATA_MEMBERS[:2 if is_control else 3], DAMAGED_ROW_IDS):
            damage_log(cluster, name, notes[row_id])
        location.unlink()
        moved_location.rename(location)
        recovery_time = datetime.datetime.now(datetime.UTC)

        def has_caught_up():
            match = re.search(r"Latest point: (\S+)", archive_support.run_archive_command("list", location, check=False).stdout)
            return match and datetime.datetime.fromisoformat(match[1]) > recovery_time

        if not support.wait_until(has_caught_up, timeout_s=60):
            return ["the archive has not caught up within 60 s"]
        result = archive_support.run_archive_command("check", location, check=False)
        return [] if result.returncode == 0 else [f"archive check fails: {result.stdout}"]


support.run_reproduction(reproduce)
