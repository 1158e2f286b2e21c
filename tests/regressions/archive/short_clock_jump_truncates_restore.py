"""After the manager primary's clock has been up to 5 s ahead for a moment, `archive restore --time` silently omits the next commits.

Severity: loss
Trigger: rare fault
Promise: R7, G1; continuous-backup.md: `--time T` has "every commit that was acknowledged before T ... If that clock jumped past T and was
    corrected, the corrected one counts".
Expected: all 3 rows, because the clock showed T only once, after row 3 was acknowledged.
Got: exit status 0, and only row 1. With a jump of 6 s instead of 4 s, the restore has all rows.
Cause: Planner::ReplaySteps() calls FindStepAfterTime() only if the first step after the target follows its predecessor by over
    kMaxStepIntervalUs (5 s). A smaller jump counts as ordinary time, so the restore ends at the jump.
"""

import time

import archive_support
import clock_support
import support

CLOCK_OFFSET_S = 4


def reproduce(is_control):
    with (clock_support.preload_clock_library() as set_clock_offset,
          archive_support.start_archived_cluster(archive_interval_ms=100) as (source, location)):
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
        jump_time = time.time()
        set_clock_offset(0 if is_control else CLOCK_OFFSET_S)
        connection.execute("INSERT INTO payments VALUES (2)")
        set_clock_offset(0)
        time.sleep(1)
        connection.execute("INSERT INTO payments VALUES (3)")
        target_time = archive_support.get_current_time()
        print(f"the target is {time.time() - jump_time:.1f} s after the jump; the bug needs less than {CLOCK_OFFSET_S} s")
        time.sleep(archive_support.UPLOAD_DELAY_S + CLOCK_OFFSET_S)

        with archive_support.start_restored_cluster(location, "--time", target_time) as restored:
            ids = support.fetch_value(support.connect(restored.urls[0]), "SELECT array_agg(id ORDER BY id) FROM payments")
    return [] if ids == [1, 2, 3] else [f"the restore to {target_time} has the rows {ids}; expected [1, 2, 3]"]


support.run_reproduction(reproduce)
