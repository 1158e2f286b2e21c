"""A running standby misses a gap in a group that has no later write: it logs nothing, and pg_promote() succeeds without the gap's commits.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare fault
Promise: R13: pg_promote() "applies the rest of the archive", or fails with 55000. R14: a standby that cannot continue logs why
    ("The archive has a gap").
Expected: 55000, as if the group has one more write. The operator then restores the new base backup, which has every row.
Got: pg_promote() succeeds with 0 of 3000 rows, after the source has logged the gap and has completed a base backup with all of them.
    The trigger is a source that loses its link to the archive for more than archive_backlog_mb, and a group whose store has flushed
    its last entry when the link returns. A last transaction above store_flush_mb forces that here; with the default it needs chance.
Cause: LogUploader::StartLog() records the gap only in the head. LogReader::FindNewObjects() (src/archive/log_reader.cc:32) stops
    reading the head after its first call, until an object beyond a gap appears, and an idle group uploads none. TakeSteps()
    (src/standby/batch_reader.cc:66) then takes the missing entries for the end of the archive, however far the managers' log goes on.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import tempfile
import time
from pathlib import Path

import archive_support
import psycopg
import support

TRANSACTION_COUNT = 15
ROWS_PER_TRANSACTION = 200  # Of 10 KB each: above store_flush_mb, and below the size at which rows spill.
FLUSH_DELAY_S = 23  # A member repeats its flush after 20 s.
SETTINGS = {"archive_interval_ms": 100, "archive_backlog_mb": 1, "store_flush_mb": 1, "cache_size_mb": 32}


def reproduce(is_control):
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory, ignore_cleanup_errors=True) as parent:
        # Only the source reaches the archive through the symbolic link.
        location, link = Path(parent) / "archive", Path(parent) / "link"
        location.mkdir()
        link.symlink_to(location)
        with support.start_cluster(1, 1, 1, archive_location=str(link), **SETTINGS) as source:
            archive_support.wait_for_base_backup(location)
            source_directory = location / archive_support.get_cluster_id(source)
            writer = support.connect(source.urls[0])
            writer.execute("CREATE TABLE entries (id int PRIMARY KEY, note text)")
            time.sleep(1)
            with archive_support.start_restored_cluster(location, "--latest", "--standby") as standby:
                time.sleep(5)  # One coordinator has become the follower.
                link.unlink()
                for index in range(TRANSACTION_COUNT):
                    writer.execute(f"INSERT INTO entries SELECT {index * ROWS_PER_TRANSACTION} + n, repeat('x', 10000) "
                                   f"FROM generate_series(1, {ROWS_PER_TRANSACTION}) n")
                    time.sleep(0.3)
                time.sleep(FLUSH_DELAY_S)
                link.symlink_to(location)
                assert support.wait_until(lambda: len(list(source_directory.glob("manager/base/*[0-9]"))) > 1, timeout_s=60), (
                    "no base backup has followed the gap after 60 s")
                if is_control:
                    writer.execute("UPDATE entries SET note = '' WHERE id = 1")
                time.sleep(1)
                source.kill_all_nodes()

                connection = support.connect(standby.urls[0])
                try:
                    connection.execute("SELECT pg_promote()")
                except psycopg.errors.ObjectNotInPrerequisiteState:
                    return []
                row_count = support.fetch_value(connection, "SELECT count(*) FROM entries")
    expected_count = TRANSACTION_COUNT * ROWS_PER_TRANSACTION
    return [] if row_count == expected_count else [f"pg_promote() succeeds with {row_count} rows; the archive has {expected_count}"]


support.run_reproduction(reproduce)
