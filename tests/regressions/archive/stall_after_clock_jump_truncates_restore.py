"""If the managers stall after a short, corrected jump of their clock, a `--time` within the stall silently omits commits.

Severity: loss
Trigger: rare fault
Promise: R7, G1; continuous-backup.md: `--time T` has "every commit that was acknowledged before T ... If that clock jumped past T and was
    corrected, the corrected one counts".
Expected: every row, or the refusal that a jump of over 5 s gets.
Got: exit status 0, and no row.
Cause: FindStepAfterTime() takes the crossing with the shortest interval. That is the jump if the stall or stop across T is longer.
"""

import datetime
import signal
import time

import archive_support
import clock_support
import support

JUMP_S = 4
STALL_S = 6
TARGET_DELAY_S = 3  # After the jump, and within both the jump and the stall.
ROW_COUNT = 5


def reproduce(is_control):
    with (clock_support.preload_clock_library() as set_clock_offset,
          archive_support.start_archived_cluster(archive_interval_ms=100) as (source, location)):
        managers = source.get_nodes(role="manager")
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE payments (id serial)")
        target_time = time.time() + TARGET_DELAY_S
        set_clock_offset(0 if is_control else JUMP_S)
        connection.execute("CREATE TABLE during_jump (id int)")
        set_clock_offset(0)
        for _ in range(ROW_COUNT):
            connection.execute("INSERT INTO payments DEFAULT VALUES")
        for node in managers:
            source.send_signal(node, signal.SIGSTOP)
        assert time.time() < target_time, "the stall has started after target_time"
        time.sleep(STALL_S)
        for node in managers:
            source.send_signal(node, signal.SIGCONT)
        archive_support.run_archive_command("backup", location)

        time_text = datetime.datetime.fromtimestamp(target_time, datetime.UTC).isoformat()
        try:
            with archive_support.start_restored_cluster(location, "--time", time_text) as restored:
                row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM payments")
        except RuntimeError as error:
            if "in both directions" in str(error):
                return []
            raise
    return [] if row_count == ROW_COUNT else [f"the restore has {row_count} rows; expected {ROW_COUNT}"]


support.run_reproduction(reproduce)
