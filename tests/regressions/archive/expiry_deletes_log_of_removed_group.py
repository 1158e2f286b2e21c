"""A failover of the managers deletes the archived log of a group that was added and removed without a checkpoint.

Severity: loss
Trigger: rare use
Promise: R6, R9; continuous-backup.md: you can restore "any time in the last week". `remove-group` waits for that log.
Expected: a time at which the group served can be restored after the failover, as it can before.
Got: the restore fails with "a resize to 2 groups has switched the buckets", and `archive check` reports an intact archive.
Cause: BackupExpiry::RemoveRetiredGroups() deletes each group that is in no base backup and has no part. A restore from the preceding
    base backup needs its whole log. A new manager primary runs that removal although no base backup has expired.
"""

import time

import archive_support
import operator_support
import resize_support
import support

ROW_COUNT = 1000


def count_restored_rows(location, target_time):
    with archive_support.start_restored_cluster(location, "--time", target_time) as restored:
        return support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM entries")


def reproduce(is_control):
    with archive_support.start_archived_cluster(group_count=1) as (source, location):
        operator_support.run_statements(
            source.urls[0], ["CREATE TABLE entries (id int PRIMARY KEY)", f"INSERT INTO entries SELECT generate_series(1, {ROW_COUNT})"])
        # The group usually leaves before its next checkpoint. This file ensures that.
        chunk_directory = location / archive_support.get_cluster_id(source) / "data-1/chunks"
        chunk_directory.parent.mkdir()
        chunk_directory.touch()
        unreachable_location = location.rename(location.with_suffix(".unreachable"))
        source.run_command("add-group")
        target_time = archive_support.get_current_time()
        time.sleep(1)
        with resize_support.run_in_background(source, "remove-group") as process:
            resize_support.wait_for_progress(source, "waits for the archive")
            unreachable_location.rename(location)
            assert process.wait(120) == 0, "remove-group has failed"
        chunk_directory.unlink()
        archive_support.run_archive_command("backup", location)
        assert count_restored_rows(location, target_time) == ROW_COUNT

        if not is_control:
            source.run_command("switchover", next(node["name"] for node in source.get_nodes(role="manager") if node["state"] != "primary"))
        archive_support.run_archive_command("backup", location)
        try:
            row_count = count_restored_rows(location, target_time)
        except RuntimeError as error:
            return [str(error)]
        return [] if row_count == ROW_COUNT else [f"the restored table has {row_count} rows; expected {ROW_COUNT}"]


support.run_reproduction(reproduce)
