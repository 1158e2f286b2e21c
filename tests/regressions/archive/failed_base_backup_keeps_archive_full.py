"""A base backup that does not fit leaves its chunks, so the archive stays full, the log is no longer uploaded, and each retry takes the space that is freed.

Severity: promise
Trigger: ordinary fault
Promise: R6, R9: the log reaches the archive twice a second; for a full archive, "fix the cause ... The backlog is then uploaded".
Expected: a base backup completes once the volume has room for one, here 24 MiB for a store of 16 MiB, because a failed attempt's chunks are
    deleted or reused.
Got: with 12 MiB free, an attempt fills the volume with chunks that no manifest names. After 12 MiB more are freed, the next attempt
    adds its own, and fails too. Only a later complete backup can expire them, and no command lists or deletes them.
Cause: BaseBackupWriter::RunRound() (src/archive/base_backup_writer.cc) draws a new attempt_id for each attempt, and removes only the
    local checkpoint after a failure. RemoveObjectsBefore() deletes chunks only below the number of a complete backup.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import ctypes
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import archive_support
import support

CLONE_NEWNS = 0x20000
MIB = 1 << 20
STORE_SIZE_MIB = 16
INCREMENT_MIB = 12
TIMEOUT_S = 20


def reproduce(is_control):
    support.require_root()
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory, ignore_cleanup_errors=True) as mount_point:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", mount_point], check=True)
        try:
            return check_full_archive(Path(mount_point), is_control)
        finally:
            subprocess.run(["umount", "--lazy", mount_point])


def check_full_archive(mount_point, is_control):
    location, other_file = mount_point / "archive", mount_point / "other"
    location.mkdir()
    with support.start_cluster(1, 1, 1, archive_location=str(location), archive_interval_ms=100) as source:
        archive_support.wait_for_base_backup(location)
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, content bytea)")
        for index in range(STORE_SIZE_MIB * 16):
            connection.execute("INSERT INTO documents VALUES (%s, %b)", (index, os.urandom(MIB // 16)))
        archive_support.run_archive_command("backup", location)

        other_size = shutil.disk_usage(mount_point).free - INCREMENT_MIB * MIB
        other_file.write_bytes(bytes(other_size))
        if not is_control:
            archive_support.run_archive_command("backup", location, "--timeout", 0, check=False)
            log_paths = [Path(node["log_file"]) for node in source.get_nodes(role="data")]
            assert support.wait_until(lambda: any("base backups: 53100" in path.read_text() for path in log_paths)), "no attempt has failed"
        os.truncate(other_file, other_size - INCREMENT_MIB * MIB)
        if archive_support.run_archive_command("backup", location, "--timeout", TIMEOUT_S, check=False).returncode == 0:
            return []
        free_size = shutil.disk_usage(mount_point).free
        chunk_size = sum(path.stat().st_size for path in location.glob("*/data-0/chunks/*") if int(path.name.split("-")[0]) > 2)
    return [f"no base backup of {STORE_SIZE_MIB} MiB within {TIMEOUT_S} s in {2 * INCREMENT_MIB} MiB: failed attempts take "
            f"{chunk_size / MIB:.1f} MiB, and {free_size / MIB:.1f} MiB are free"]


support.run_reproduction(reproduce)
