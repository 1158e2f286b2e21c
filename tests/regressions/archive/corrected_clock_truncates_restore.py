"""After the manager primary's clock has been ahead for a moment, `archive restore --time` silently omits all later commits.

Severity: loss
Trigger: rare fault
Promise: R7: `--time T` has "every commit that was acknowledged before T ... by the manager primary's clock". G1: no clock error gives a wrong answer.
Expected: all 3 rows, because row 3 was acknowledged before T by the corrected clock, or an error that says that T is ambiguous.
Got: exit status 0, and only row 1. The clock was one hour ahead for 1 s, so each target within the next hour restores the state before that second.
    A failover to a manager whose clock is ahead, and back, should have the same effect.
Cause: Planner::ReplaySteps() (src/archive/restore_plan.cc) stops at the first step whose time exceeds the target, and the times of
    RecordRestoreBounds are not monotonic. `plan_.time` is their maximum, so `archive list` also prints a latest point in the future.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import archive_support
import clock_support
import support

CLOCK_OFFSET_S = 3600


def reproduce(is_control):
    with (clock_support.preload_clock_library() as set_clock_offset,
          archive_support.start_archived_cluster(archive_interval_ms=100) as (source, location)):
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
        set_clock_offset(0 if is_control else CLOCK_OFFSET_S)
        connection.execute("INSERT INTO payments VALUES (2)")
        time.sleep(1)
        set_clock_offset(0)
        time.sleep(1)
        connection.execute("INSERT INTO payments VALUES (3)")
        target_time = archive_support.get_current_time()
        time.sleep(archive_support.UPLOAD_DELAY_S)
        archive_support.run_archive_command("backup", location)  # It completes after the upload of the earlier log.

        with archive_support.manage_new_cluster() as restored:
            result = archive_support.run_archive_command("restore", location, "--dir", restored.directory, "--time", target_time,
                                                         "--port", support.arguments.port + 60, check=False)
            if result.returncode != 0:
                assert not is_control, result.stdout
                return []
            archive_support.start_nodes(restored)
            ids = support.fetch_value(support.connect(restored.urls[0]), "SELECT array_agg(id ORDER BY id) FROM payments")
    return [] if ids == [1, 2, 3] else [f"the restore to {target_time} has the rows {ids}; expected [1, 2, 3]"]


support.run_reproduction(reproduce)
