"""A later add-group makes the times of an earlier group with the same number unrestorable, if no base backup had that group.

Severity: needless failure
Trigger: rare use
Promise: R6, R9; operations.md: until the base backup after a switch is complete, "a restore uses the previous one".
Expected: a time at which the earlier group served can be restored after the later add-group, as it can before.
Got: the restore fails with "a resize to 2 groups has switched the buckets", although the archive has the whole log of that group.
Cause: without a base backup of the new map, Planner::FollowSwitch() tries only the latest incarnation of an added group.
"""

import time

import archive_support
import operator_support
import resize_support
import support

ROW_COUNT = 1000


def reproduce(is_control):
    with archive_support.start_archived_cluster(group_count=1) as (source, location):
        operator_support.run_statements(
            source.urls[0], ["CREATE TABLE entries (id int PRIMARY KEY)", f"INSERT INTO entries SELECT generate_series(1, {ROW_COUNT})"])
        unreachable_location = location.rename(location.with_suffix(".unreachable"))
        source.run_command("add-group")
        target_time = archive_support.get_current_time()
        time.sleep(1)
        with resize_support.run_in_background(source, "remove-group") as process:
            resize_support.wait_for_progress(source, "waits for the archive")
            unreachable_location.rename(location)
            assert process.wait(120) == 0, "remove-group has failed"
        if not is_control:
            source.run_command("add-group")
        archive_support.run_archive_command("backup", location)
        try:
            with archive_support.start_restored_cluster(location, "--time", target_time) as restored:
                row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM entries")
        except RuntimeError as error:
            return [str(error)]
        return [] if row_count == ROW_COUNT else [f"the restored table has {row_count} rows; expected {ROW_COUNT}"]


support.run_reproduction(reproduce)
