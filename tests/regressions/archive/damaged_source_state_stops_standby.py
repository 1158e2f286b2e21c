"""A standby that restarts after damage to its `source-state` object never follows its source again.

Severity: promise
Trigger: rare fault
Promise: R13; standby.md: another coordinator takes over, and the standby catches up.
Expected: the standby recomputes that state from a base backup, also if the one of its creation has expired.
Got: each coordinator logs the damage for good, while `archive check` reports an intact archive.
Cause: StepReader::Open() (src/standby/step_reader.cc) fell back only for a missing object, and only to the base backup of the restore.
"""

import archive_support
import storage_support
import support


def reproduce(is_control):
    with archive_support.start_archived_cluster(archive_interval_ms=100) as (source, location):
        source_id = archive_support.get_cluster_id(source)
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY)")
        archive_support.run_archive_command("backup", location)
        with archive_support.start_restored_cluster(location, "--latest", "--standby") as standby:
            def insert_and_wait(row_id):
                connection.execute("INSERT INTO payments VALUES (%s)", (row_id,))
                with support.connect(standby.urls[0]) as standby_connection:
                    return support.wait_until(lambda: support.fetch_value(standby_connection, "SELECT count(*) FROM payments") == row_id)

            state_path = location / archive_support.get_cluster_id(standby) / "source-state"
            for row_id, has_expired in ((1, False), (3, True)):
                if has_expired:
                    archive_support.run_archive_command("backup", location, "--cluster-id", source_id)
                assert insert_and_wait(row_id) and support.wait_until(state_path.exists)
                standby.run_command("down")
                if not is_control:
                    storage_support.flip_bit(state_path, state_path.stat().st_size // 2)
                if has_expired:
                    for path in sorted(location.glob(f"{source_id}/manager/base/*"))[:-1]:
                        path.unlink()
                standby.run_command("up")
                if not insert_and_wait(row_id + 1):
                    return [f"the standby lacks row {row_id + 1} 30 s after its restart; base backup expired: {has_expired}"]
            return []


support.run_reproduction(reproduce)
