"""An added group deletes the start of its log during the copy, although the next base backup can need its whole log.

Severity: loss
Trigger: rare fault
Promise: R6, R9; operations.md: until the base backup after the switch is complete, "a restore uses the previous one". Only below cluster
    version 5 does it refuse those times "if an added group had not archived its first checkpoint by the switch".
Expected: a time after the switch is restored, as it is if the added group has run no expiry.
Got: the restore fails with "a resize to 2 groups has switched the buckets", and `archive check` reports an intact archive.
Cause: BackupExpiry::RemoveExpiredObjects() deletes the log before the group's part of the first base backup. The managers complete a
    further base backup during the copy without that group's part. FollowSwitch() accepts only the part with that number, or the whole log.
Control: no switchover of the added group. Its new primary runs an expiry at once, and otherwise one runs every hour.
"""

import contextlib
import time

import archive_support
import operator_support
import resize_support
import support

ROW_COUNT = 50_000


@contextlib.contextmanager
def block_checkpoint_uploads(group_directory):
    chunk_directory = group_directory / "chunks"
    chunk_directory.mkdir(parents=True, exist_ok=True)
    unreachable_directory = chunk_directory.rename(group_directory / "unreachable")
    chunk_directory.touch()
    yield
    chunk_directory.unlink()
    unreachable_directory.rename(chunk_directory)


def reproduce(is_control):
    with archive_support.start_archived_cluster(group_count=1) as (source, location), contextlib.ExitStack() as stack:
        operator_support.run_statements(
            source.urls[0], ["CREATE TABLE entries (id int PRIMARY KEY)", f"INSERT INTO entries SELECT generate_series(1, {ROW_COUNT})"])
        group_directory = location / archive_support.get_cluster_id(source) / "data-1"
        # The group's first part must follow its first log object.
        with block_checkpoint_uploads(group_directory):
            process = stack.enter_context(resize_support.run_in_background(source, "add-group", "--max-rows-per-second", 100))
            assert support.wait_until(lambda: len(list(group_directory.glob("log/0*"))) >= 3, 60), "the group has archived no log"
        first_log_object = min(group_directory.glob("log/0*"))
        assert support.wait_until(lambda: list(group_directory.glob("base/0*")), 60), "the group has archived no part"
        if not is_control:
            source.run_command("switchover", next(node["name"] for node in source.get_nodes(role="data", group=1) if node["state"] != "primary"))
            support.wait_until(lambda: not first_log_object.exists(), 15)

        with block_checkpoint_uploads(group_directory):
            archive_support.run_archive_command("backup", location)
            source.run_command("resize", "--groups", 2, "--max-rows-per-second", 100_000)
            assert process.wait(120) == 0, "add-group has failed"
            operator_support.run_statements(source.urls[0], ["INSERT INTO entries VALUES (0)"])
            target_time = archive_support.get_current_time()
            time.sleep(1)
        archive_support.run_archive_command("backup", location)
        archive_support.run_archive_command("check", location)
        try:
            with archive_support.start_restored_cluster(location, "--time", target_time) as restored:
                row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM entries")
        except RuntimeError as error:
            return [str(error)]
    return [] if row_count == ROW_COUNT + 1 else [f"the restored table has {row_count} rows; expected {ROW_COUNT + 1}"]


support.run_reproduction(reproduce)
