"""After a gap in the archive, `cluster down` exits with 0 before the next base backup is complete, although `--latest` then restores nothing.

Severity: promise
Trigger: ordinary fault
Promise: continuous-backup.md: "Once `cluster down` has exited with 0 on every host, `--latest` has every acknowledged commit."
Expected: `cluster down` exits with 1, as for a failed upload, so that the operator keeps the data directories.
Got: it exits with 0 and prints no warning. No commit since the start of the archive's outage can be restored. The window lasts as
    long as a base backup does. The same holds before the first base backup, and after a resize that the previous one cannot restore.
Cause: LogUploader::FinishUploads() (src/archive/log_uploader.cc) compares only the head's last_index with the committed index.
    StartLog() has moved that head past the gap, and nothing checks that a complete base backup follows its start_index.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import os
import tempfile
from pathlib import Path

import archive_support
import support

ROW_COUNT = 100
ROW_SIZE = 1 << 20


def reproduce(is_control):
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as parent:
        location = Path(parent) / "archive"
        location.mkdir()
        with support.start_cluster(1, 1, 1, archive_location=str(location), archive_interval_ms=300, archive_backlog_mb=1, store_flush_mb=1) as source:
            archive_support.wait_for_base_backup(location)
            connection = support.connect(source.urls[0])
            connection.execute("CREATE TABLE documents (id int PRIMARY KEY, content bytea)")

            moved_location = location.rename(Path(parent) / "unmounted")
            for index in range(ROW_COUNT):
                connection.execute("INSERT INTO documents VALUES (%s, %b)", (index, os.urandom(ROW_SIZE)))
            moved_location.rename(location)
            log_paths = [Path(node["log_file"]) for node in source.get_nodes(role="data")]
            assert support.wait_until(lambda: any("the archive has a gap" in path.read_text() for path in log_paths), timeout_s=90), "no gap"
            if is_control:
                archive_support.run_archive_command("backup", location)
            if source.run_command("down", check=False).returncode != 0 and not is_control:
                return []
        try:
            with archive_support.start_restored_cluster(location, "--latest") as restored:
                row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM documents")
        except RuntimeError as error:
            return [f"cluster down has exited with 0, but {error}"]
        return [] if row_count == ROW_COUNT else [f"cluster down has exited with 0, but --latest has {row_count} of {ROW_COUNT} rows"]


support.run_reproduction(reproduce)
