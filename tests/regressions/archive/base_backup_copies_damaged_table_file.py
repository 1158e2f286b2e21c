"""A table file that is damaged during the upload of a base backup is archived as it is, so `archive check` accepts a backup that cannot be restored.

Severity: promise
Trigger: rare fault
Promise: R7, R10; continuous-backup.md: `archive check` "prints each gap or damaged object", and `archive backup` is the step before a risky change.
Expected: the attempt fails, and an intact member repeats it. At least `archive check` exits with 1.
Got: the base backup completes, the archive "is intact", and `archive restore --latest` fails with a checksum mismatch.
    From reading, only `--base-backup` with an earlier number restores, until that one expires.
Cause: GroupState::CreateCheckpoint() verifies the store before the checkpoint. BaseBackupWriter::UploadFiles() reads the files
    again, for as long as the upload takes, and gives each chunk a new checksum. The checkpoint's own flush is never verified.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import os
import signal
import time
from pathlib import Path

import archive_support
import storage_support
import support

ROW_COUNT = 64
ROW_SIZE = 1 << 20


def reproduce(is_control):
    with archive_support.start_archived_cluster(archive_interval_ms=100) as (source, location):
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, content bytea)")
        for index in range(ROW_COUNT):
            connection.execute("INSERT INTO documents VALUES (%s, %b)", (index, os.urandom(ROW_SIZE)))
        archive_support.run_archive_command("backup", location)

        primary, = source.get_nodes(role="data", state="primary")
        checkpoint_directory = Path(primary["data_dir"]) / "transfers/base-backup"
        archive_support.run_archive_command("backup", location, "--timeout", 0, check=False)
        deadline = time.monotonic() + 60
        while not checkpoint_directory.exists():
            assert time.monotonic() < deadline, "the base backup has not started within 60 s"
            time.sleep(0.001)
        source.send_signal(primary, signal.SIGSTOP)
        if not is_control:
            for path in checkpoint_directory.glob("*.sst"):
                if path.stat().st_size > ROW_SIZE:
                    storage_support.flip_bit(path, path.stat().st_size * 3 // 4)
        source.send_signal(primary, signal.SIGCONT)
        assert support.wait_until(lambda: "Base backup 3" in archive_support.run_archive_command("list", location, check=False).stdout, timeout_s=90)

        if archive_support.run_archive_command("check", location, check=False).returncode != 0 and not is_control:
            return []
        try:
            with archive_support.start_restored_cluster(location, "--latest"):
                return []
        except RuntimeError as error:
            return [f"archive check exits with 0, but the restore fails: {str(error).splitlines()[-1]}"]


support.run_reproduction(reproduce)
