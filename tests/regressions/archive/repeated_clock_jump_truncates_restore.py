"""If a short jump of the manager primary's clock is followed by another one, or by a larger correction, `--time` omits the next commits.

Severity: loss
Trigger: rare fault
Promise: R7, G1; continuous-backup.md: `--time T` has "every commit that was acknowledged before T ... If that clock jumped past T and was
    corrected, the corrected one counts".
Expected: every row, because the clock showed T only once, after the last row was acknowledged.
Got: exit status 0, and no row.
Cause: FindStepAfterTime() stops at the first step that is later than the target by the length of the first jump, and at a correction
    that exceeds that jump.
"""

import datetime
import time

import archive_support
import clock_support
import support

INITIAL_OFFSET_S = 2
OFFSET_SEQUENCES_S = ((5, 20, 2), (6, 1))
CONTROL_SEQUENCES_S = ((6, 2),)
TARGET_DELAY_S = 1.5  # After the first jump, and within it.


def check_restore(set_clock_offset, offsets_s):
    set_clock_offset(INITIAL_OFFSET_S)
    with archive_support.start_archived_cluster(archive_interval_ms=100) as (source, location):
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE payments (id serial)")
        jump_time = time.time() + INITIAL_OFFSET_S
        for offset_s in offsets_s:
            set_clock_offset(offset_s)
            connection.execute("INSERT INTO payments DEFAULT VALUES")
        time.sleep(max(0, jump_time + TARGET_DELAY_S - time.time() - offsets_s[-1]))
        target_time = datetime.datetime.fromtimestamp(time.time() + offsets_s[-1], datetime.UTC)
        time.sleep(archive_support.UPLOAD_DELAY_S)

        with archive_support.start_restored_cluster(location, "--time", target_time.isoformat()) as restored:
            row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM payments")
    if row_count == len(offsets_s):
        return []
    return [f"after the clock offsets {offsets_s}, the restore has {row_count} rows; expected {len(offsets_s)}"]


def reproduce(is_control):
    with clock_support.preload_clock_library() as set_clock_offset:
        sequences_s = CONTROL_SEQUENCES_S if is_control else OFFSET_SEQUENCES_S
        return [violation for offsets_s in sequences_s for violation in check_restore(set_clock_offset, offsets_s)]


support.run_reproduction(reproduce)
