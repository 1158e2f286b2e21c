"""After base backups during which the manager primary's clock was behind, `--time` restores a later state.

Severity: wrong
Trigger: rare fault
Promise: R7: `--time T` has no commit "that was requested after it, by the manager primary's clock". G1: no clock error gives a wrong answer.
Expected: only row 1. The clock passed T once, before it was set back, and its correction jumped across T.
Got: exit status 0, and also row 2, which was requested after T.
Cause: LoadBackup() (src/archive/restore_plan.cc) skipped only a base backup whose time is below that of its direct predecessor.
"""

import datetime

import archive_support
import clock_support
import support

CLOCK_OFFSET_S = 3600


def reproduce(is_control):
    with clock_support.preload_clock_library() as set_clock_offset:
        set_clock_offset(CLOCK_OFFSET_S)
        with archive_support.start_archived_cluster(archive_interval_ms=100) as (source, location):
            connection = support.connect(source.urls[0])
            connection.execute("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
            target_time = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=CLOCK_OFFSET_S)
            connection.execute("INSERT INTO payments VALUES (2)")
            set_clock_offset(CLOCK_OFFSET_S if is_control else 0)
            for _ in range(2):
                archive_support.run_archive_command("backup", location)
            set_clock_offset(CLOCK_OFFSET_S)
            connection.execute("INSERT INTO payments VALUES (3)")
            archive_support.run_archive_command("backup", location)  # It completes after the upload of the earlier log.

            with archive_support.start_restored_cluster(location, "--time", target_time.isoformat()) as restored:
                ids = support.fetch_value(support.connect(restored.urls[0]), "SELECT array_agg(id ORDER BY id) FROM payments")
    return [] if ids == [1] else [f"the restore to {target_time} has the rows {ids}; expected [1]"]


support.run_reproduction(reproduce)
