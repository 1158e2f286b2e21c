"""Below cluster version 5, a restore ignores an added group's checkpoint if it belongs to a base backup that is still in progress.

Severity: loss
Trigger: plain use, below cluster version 5
Promise: operations.md: until the base backup after the switch is complete, "a restore uses the previous one". Below cluster version 5 it
    refuses those times only "if an added group had not archived its first checkpoint by the switch".
Expected: a time after the switch is restored, because the added group had archived its first checkpoint before the switch.
Got: the restore fails with "a resize to 2 groups has switched the buckets", and `archive check` exits with 1.
Cause: the group writes its part under the requested number, 2. Planner::OpenAddedGroup() calls FindLastPart() with the number of the
    last complete base backup, 1. Version 5 then replays the whole log, which version 4 does not do.
Control: no base backup is in progress.
"""

import contextlib
import tempfile
import time
from pathlib import Path

import archive_support
import operator_support
import resize_support
import support

ROW_COUNT = 50_000


@contextlib.contextmanager
def block_checkpoint_uploads(group_directory):
    chunk_directory = group_directory / "chunks"
    unreachable_directory = chunk_directory.rename(group_directory / "unreachable")
    chunk_directory.touch()
    yield
    chunk_directory.unlink()
    unreachable_directory.rename(chunk_directory)


def reproduce(is_control):
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as location, archive_support.manage_new_cluster() as source:
        archive_support.create_cluster_of_version(source, 5)
        operator_support.write_settings(source.directory, archive_location=location)
        archive_support.start_nodes(source)
        archive_support.wait_for_base_backup(location)
        operator_support.run_statements(
            source.urls[0], ["CREATE TABLE entries (id int PRIMARY KEY)", f"INSERT INTO entries SELECT generate_series(1, {ROW_COUNT})"])
        cluster_directory = Path(location) / archive_support.get_cluster_id(source)
        # This replaces the long upload of a large store.
        with block_checkpoint_uploads(cluster_directory / "data-0"):
            if not is_control:
                archive_support.run_archive_command("backup", location, "--timeout", 0, check=False)
            with resize_support.run_in_background(source, "add-group", "--max-rows-per-second", 100) as process:
                assert support.wait_until(lambda: list(cluster_directory.glob("data-1/base/0*")), 60), "the group has archived no part"
                time.sleep(1)
                source.run_command("resize", "--groups", 2, "--max-rows-per-second", 100_000)
                assert process.wait(120) == 0, "add-group has failed"
            operator_support.run_statements(source.urls[0], ["INSERT INTO entries VALUES (0)"])
            target_time = archive_support.get_current_time()
            time.sleep(1)
        archive_support.run_archive_command("backup", location)
        print("archive check exited with", archive_support.run_archive_command("check", location, check=False).returncode)
        try:
            with archive_support.start_restored_cluster(location, "--time", target_time) as restored:
                row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM entries")
        except RuntimeError as error:
            return [str(error)]
    return [] if row_count == ROW_COUNT + 1 else [f"the restored table has {row_count} rows; expected {ROW_COUNT + 1}"]


support.run_reproduction(reproduce)
