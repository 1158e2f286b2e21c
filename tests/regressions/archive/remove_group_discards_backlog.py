"""remove-group discards the group's unarchived log; the standby then stops silently, and pg_promote() succeeds without later commits.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare fault
Promise: R9: while the archive is unreachable, "each member keeps up to archive_backlog_mb of log", and "the backlog is then uploaded".
    R10: check "prints each gap". R13: pg_promote() "applies the rest of the archive", or fails with 55000.
Expected: after the outage, a time before the resize can be restored, or check reports a gap. pg_promote() gives 55000, as it does
    after any other resize.
Got: pg_promote() succeeds with 100 of 300 rows, although the archive has them all in its second base backup. No time from the start
    of the outage to that backup can be restored ("the archive ends at"), and check prints "The archive is intact".
Cause: the managers let a group leave without regard to its archive head, although they wait for the replication slots (invariant 8 of
    src/changelog), and its nodes exit with their backlog. The stored head then equals the last object, so LogReader::FindNewObjects()
    (src/archive/log_reader.cc:27) sees no gap, and BatchReader::TakeSteps() (src/standby/batch_reader.cc:66) takes the truncated log
    for the end of the archive. The standby never reaches the step that switches the buckets, so it logs nothing.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import subprocess
import time

import archive_support
import psycopg
import support
from archive_support import run_archive_command

ROW_COUNT = 100
OUTAGE_DURATION_S = 8


def start_removal(cluster):
    """Does not wait, because the command may wait for the archive."""
    return subprocess.Popen([cluster.binary, "cluster", "remove-group", "--dir", cluster.directory], stdout=subprocess.DEVNULL)


def insert_rows(connection, phase):
    connection.execute(f"INSERT INTO entries SELECT {phase * ROW_COUNT} + n FROM generate_series(1, {ROW_COUNT}) n")


def count_rows(cluster):
    with support.connect(cluster.urls[0]) as connection:
        return support.fetch_value(connection, "SELECT count(*) FROM entries")


def check_restore(location, cluster_option, target_time):
    check = run_archive_command("check", location, *cluster_option, check=False)
    try:
        with archive_support.start_restored_cluster(location, *cluster_option, "--time", target_time, port_offset=120) as restored:
            row_count = count_rows(restored)
    except RuntimeError as error:
        is_reported = check.returncode == 1 and "gap" in check.stdout
        return [] if is_reported else [f"check exits with {check.returncode}, and {error}"]
    return [] if row_count == 2 * ROW_COUNT else [f"the restored table has {row_count} rows, expected {2 * ROW_COUNT}"]


def reproduce(is_control):
    with archive_support.start_archived_cluster(group_count=2) as (source, location):
        cluster_option = ["--cluster-id", archive_support.get_cluster_id(source)]
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY)")
        insert_rows(connection, 0)
        time.sleep(archive_support.UPLOAD_DELAY_S)
        with archive_support.start_restored_cluster(location, "--latest", "--standby") as standby:
            unreachable_location = location.with_suffix(".unreachable")
            location.rename(unreachable_location)
            try:
                insert_rows(connection, 1)
                target_time = archive_support.get_current_time()
                time.sleep(1)
                if not is_control:
                    removal = start_removal(source)
                time.sleep(OUTAGE_DURATION_S)
            finally:
                unreachable_location.rename(location)
            if is_control:
                time.sleep(archive_support.UPLOAD_DELAY_S)
                removal = start_removal(source)
            assert removal.wait(timeout=60) == 0, "remove-group has failed"
            insert_rows(connection, 2)
            run_archive_command("backup", location, *cluster_option)
            source.kill_all_nodes()

            violations = []
            try:
                support.connect(standby.urls[0]).execute("SELECT pg_promote()")
                if (row_count := count_rows(standby)) != 3 * ROW_COUNT:
                    violations.append(f"pg_promote() succeeds with {row_count} rows; the archive has {3 * ROW_COUNT}")
            except psycopg.errors.ObjectNotInPrerequisiteState:
                pass
        return violations + check_restore(location, cluster_option, target_time)


support.run_reproduction(reproduce)
