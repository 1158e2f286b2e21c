"""Shared code of the reproductions that damage log entries which the archive still lacks, before `raise-version`."""

import datetime
import re
import tempfile
from pathlib import Path

import archive_support
import operator_support
import storage_support
import support

ROW_COUNT = 400


def damage_log(cluster, name, text):
    """Flips a bit of text in the member's log, and waits until its scrub has found that."""
    for path in (storage_support.get_data_directory(cluster, name) / "log").glob("*.segment"):
        if (offset := path.read_bytes().find(text.encode())) >= 0:
            storage_support.flip_bit(path, offset)
    node = storage_support.get_node(cluster, name)
    if not support.wait_until(lambda: storage_support.get_metric(node, "snapshard_replication_damage_detections_total") > 0):
        raise RuntimeError(f"{name} has not detected the damage within 30 s")


def damage_backlog(row_ids):
    """Damages the entry of row_ids[i] on member i during an outage of the archive.

    Returns whether the archive catches up within 60 s, and the CompletedProcess of `archive check`.
    """
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as parent, archive_support.manage_new_cluster() as cluster:
        location = Path(parent) / "archive"
        location.mkdir()
        archive_support.create_cluster_of_version(cluster, 5)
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
        for name, row_id in zip(storage_support.DATA_MEMBERS, row_ids):
            damage_log(cluster, name, notes[row_id])
        location.unlink()
        moved_location.rename(location)
        recovery_time = datetime.datetime.now(datetime.UTC)

        def has_caught_up():
            match = re.search(r"Latest point: (\S+)", archive_support.run_archive_command("list", location, check=False).stdout)
            return match and datetime.datetime.fromisoformat(match[1]) > recovery_time

        return support.wait_until(has_caught_up, timeout_s=60), archive_support.run_archive_command("check", location, check=False)
