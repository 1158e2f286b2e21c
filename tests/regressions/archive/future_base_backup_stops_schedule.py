"""After a base backup under a clock that was ahead, no further one is written until that time, and no alert fires.

Severity: promise
Trigger: rare fault
Promise: R6: a base backup follows every `archive_backup_interval_s`. SnapshardOldBaseBackup reports one that is over two days old.
Expected: once the clock is corrected, the next base backup starts within archive_backup_interval_s.
Got: none for as long as the clock was ahead, here a year, so no log expires either. snapshard_archive_base_backup_age_seconds is negative.
    A jump above archive_backup_interval_s starts that base backup by itself.
Cause: BaseBackupWriter::PlanBackup() (src/archive/base_backup_writer.cc) tests `now - manifest->time >= backup_interval`, which is
    false for a manifest from the future. The gauge has the same difference.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import archive_support
import clock_support
import storage_support
import support

CLOCK_OFFSET_S = 365 * 86400
BACKUP_INTERVAL_S = 1
TIMEOUT_S = 15


def reproduce(is_control):
    settings = {"archive_interval_ms": 50, "archive_backup_interval_s": BACKUP_INTERVAL_S, "archive_retention_s": 2 * CLOCK_OFFSET_S}
    with (clock_support.preload_clock_library() as set_clock_offset,
          archive_support.start_archived_cluster(**settings) as (source, location)):
        def get_last_backup_number():
            return max(int(path.name) for path in location.glob("*/manager/base/*[0-9]"))

        def wait_for_backups(backup_count, timeout_s):
            expected_number = get_last_backup_number() + backup_count
            return support.wait_until(lambda: get_last_backup_number() >= expected_number, timeout_s)

        set_clock_offset(0 if is_control else CLOCK_OFFSET_S)
        archive_support.run_archive_command("backup", location)
        assert wait_for_backups(1, 60), "no scheduled base backup within 60 s"
        set_clock_offset(0)
        time.sleep(1)
        if wait_for_backups(2, TIMEOUT_S):
            return []
        age_s = storage_support.get_metric(source.get_nodes(role="manager", state="primary")[0], "snapshard_archive_base_backup_age_seconds")
        if age_s >= 0:
            assert wait_for_backups(1, 60), "no scheduled base backup within 60 s"
            return []
    return [f"no base backup within {TIMEOUT_S} s at archive_backup_interval_s={BACKUP_INTERVAL_S}; the age metric is {age_s:.0f} s"]


support.run_reproduction(reproduce)
