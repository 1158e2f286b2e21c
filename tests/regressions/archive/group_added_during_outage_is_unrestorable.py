"""If the archive is unreachable throughout add-group, no time from the switch to the next base backup can be restored.

Severity: promise
Trigger: rare fault
Promise: R9: while the archive is unreachable, "each member keeps up to archive_backlog_mb of log", and "the backlog is then uploaded"
Expected: once the backlog is uploaded, a time after the switch can be restored, as it can if the archive stays reachable.
Got: the restore fails with "a resize to 2 groups has switched the buckets", although the archive has every log entry of both groups.
Cause: Planner::FollowSwitch() (archive/restore_plan.cc) starts an added group from a checkpoint that it has archived before the switch. It cannot start it from an empty store.
Repeats: 1 of 1 runs; control 0 of 1.
"""

import time

import archive_support
import resize_support
import support

ROW_COUNT = 1000


def reproduce(is_control):
    with archive_support.start_archived_cluster(group_count=1) as (source, location):
        connection = support.connect(source.urls[0])
        connection.execute(f"CREATE TABLE entries (id int PRIMARY KEY); INSERT INTO entries SELECT generate_series(1, {ROW_COUNT})")
        time.sleep(archive_support.UPLOAD_DELAY_S)
        unreachable_location = location.with_suffix(".unreachable")
        if not is_control:
            location.rename(unreachable_location)
        with resize_support.run_in_background(source, "add-group", "--max-rows-per-second", 100) as process:
            assert process.wait(120) == 0, "add-group has failed"
        connection.execute("INSERT INTO entries VALUES (0)")
        target_time = archive_support.get_current_time()
        time.sleep(1)
        connection.execute("INSERT INTO entries VALUES (-1)")
        if not is_control:
            unreachable_location.rename(location)
        archive_support.run_archive_command("backup", location)
        try:
            with archive_support.start_restored_cluster(location, "--time", target_time) as restored:
                row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM entries")
        except RuntimeError as error:
            return [str(error)]
        return [] if row_count == ROW_COUNT + 1 else [f"the restored table has {row_count} rows; expected {ROW_COUNT + 1}"]


support.run_reproduction(reproduce)
