"""If the clock was behind during the oldest retained base backup, `archive restore --time` can restore commits after the target.

Severity: wrong
Trigger: rare fault
Promise: R7, G1; continuous-backup.md: `--time T` has no commit "that was requested after it".
Expected: only row 1, or an error that the archive starts after the target.
Got: exit status 0, and also row 2, which was requested after the target. The clock showed that time only once.
Cause: LoadBackup() trusts a manifest's time. Only the log before that base backup shows that the clock was behind, and
    BackupExpiry::SelectFirstRetained() keeps it only if the time is below that of the previous base backup.
"""

import time

import archive_support
import clock_support
import support

CLOCK_OFFSET_S = 12


def reproduce(is_control):
    with clock_support.preload_clock_library() as set_clock_offset:
        set_clock_offset(CLOCK_OFFSET_S)
        # The cluster looks for expired objects every 4 s.
        with archive_support.start_archived_cluster(archive_interval_ms=100, archive_backup_interval_s=96,
                                                    archive_retention_s=5) as (source, location):
            connection = support.connect(source.urls[0])
            connection.execute("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
            time.sleep(CLOCK_OFFSET_S + 1)
            target_time = support.fetch_value(connection, "SELECT now()::text")
            connection.execute("INSERT INTO payments VALUES (2)")
            set_clock_offset(CLOCK_OFFSET_S if is_control else 0)
            archive_support.run_archive_command("backup", location)
            set_clock_offset(CLOCK_OFFSET_S)
            assert support.wait_until(lambda: not list(location.glob("*/manager/base/*01"))), "base backup 1 has not expired"
            connection.execute("SELECT pg_current_xact_id()")  # A step with the corrected time.
            time.sleep(archive_support.UPLOAD_DELAY_S)

            with archive_support.manage_new_cluster() as restored:
                result = archive_support.run_archive_command("restore", location, "--dir", restored.directory, "--time", target_time,
                                                             "--port", support.arguments.port + 60, check=False)
                if result.returncode != 0:
                    assert "the archive starts at" in result.stdout, result.stdout
                    return []
                archive_support.start_nodes(restored)
                ids = support.fetch_value(support.connect(restored.urls[0]), "SELECT array_agg(id ORDER BY id) FROM payments")
    return [] if ids == [1] else [f"the restore to {target_time} has the rows {ids}; expected [1]"]


support.run_reproduction(reproduce)
