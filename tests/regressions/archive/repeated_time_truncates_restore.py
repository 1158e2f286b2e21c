"""`archive restore --time` silently takes the first of two moments at which the manager primary's clock showed that time.

Severity: loss
Trigger: rare fault
Promise: R7: `--time T` has "every commit that was acknowledged before T ... by the manager primary's clock".
Expected: the row, which was acknowledged before T by the corrected clock, or an error that says that T is ambiguous.
Got: exit status 0, and no row. The clock was ahead, passed T at its usual rate, was corrected, and passed T again.
Cause: FindStepAfterTime() (src/archive/restore_plan.cc) stops reading the log soon after a crossing with a usual interval.
"""

import time

import archive_support
import clock_support
import support

CLOCK_OFFSET_S = 10
TARGET_DELAY_S = CLOCK_OFFSET_S + 2


def reproduce(is_control):
    with (clock_support.preload_clock_library() as set_clock_offset,
          archive_support.start_archived_cluster(archive_interval_ms=100) as (source, location)):
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY)")
        start_time = time.monotonic()
        set_clock_offset(0 if is_control else CLOCK_OFFSET_S)
        time.sleep(5)
        set_clock_offset(0)
        connection.execute("INSERT INTO payments VALUES (1)")
        time.sleep(max(start_time + TARGET_DELAY_S - time.monotonic(), 0))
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
            row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM payments")
    return [] if row_count == 1 else [f"the restore to {target_time} has {row_count} rows; expected 1"]


support.run_reproduction(reproduce)
