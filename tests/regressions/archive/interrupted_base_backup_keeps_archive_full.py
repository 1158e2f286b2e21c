"""A primary that is restarted during a base backup leaves its chunks, and if the next attempt does not fit beside them, no base backup ever completes.

Severity: promise
Trigger: ordinary fault
Promise: R6, R9; CHANGELOG.md: "Failed attempts and canceled groups leave no objects".
Expected: a base backup of 64 MiB completes on a volume with 80 MiB free, also after a restart of the primary that was writing it.
Got: each later attempt fills the volume, which also fails the uploads of the log, and removes only its own chunks. Without a new base
    backup nothing expires, and no command lists or deletes the abandoned chunks.
Cause: only BaseBackupWriter::failed_attempt_ (src/archive/base_backup_writer.cc), which is in memory, names an unfinished attempt.
    The chunks of another process are removed only by PublishManifest(), after a successful attempt.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import ctypes
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import archive_support
import support

CLONE_NEWNS = 0x20000
MIB = 1 << 20
STORE_SIZE_MIB = 64
FREE_SIZE_MIB = 80
ABANDONED_SIZE_MIB = 24
TIMEOUT_S = 25


def reproduce(is_control):
    support.require_root()
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory, ignore_cleanup_errors=True) as mount_point:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", mount_point], check=True)
        try:
            return check_interrupted_backup(Path(mount_point), is_control)
        finally:
            subprocess.run(["umount", "--lazy", mount_point])


def check_interrupted_backup(mount_point, is_control):
    location = mount_point / "archive"
    location.mkdir()
    with support.start_cluster(1, 1, 1, archive_location=str(location), archive_interval_ms=100) as source:
        archive_support.wait_for_base_backup(location)
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, content bytea)")
        for index in range(STORE_SIZE_MIB * 16):
            connection.execute("INSERT INTO documents VALUES (%s, %b)", (index, os.urandom(MIB // 16)))
        archive_support.run_archive_command("backup", location)
        used_size_mib = shutil.disk_usage(mount_point).used // MIB
        subprocess.run(["mount", "-o", f"remount,size={used_size_mib + FREE_SIZE_MIB}m", mount_point], check=True)

        primary, = source.get_nodes(role="data", state="primary")
        if not is_control:
            archive_support.run_archive_command("backup", location, "--timeout", 0, check=False)
            deadline = time.monotonic() + 60
            while shutil.disk_usage(mount_point).free > (FREE_SIZE_MIB - ABANDONED_SIZE_MIB) * MIB:
                assert time.monotonic() < deadline, "the base backup has not started within 60 s"
                time.sleep(0.001)
        source.send_signal(primary, signal.SIGKILL)
        assert support.wait_until(lambda: not source.get_nodes(name=primary["name"])[0]["pid"])
        source.run_command("up")
        source.run_command("wait", "--all")
        if is_control:
            archive_support.run_archive_command("backup", location, "--timeout", 0, check=False)
        if support.wait_until(lambda: "Base backup 3" in archive_support.run_archive_command("list", location, check=False).stdout, TIMEOUT_S):
            return []
        if not any("base backups: 53100" in Path(node["log_file"]).read_text() for node in source.get_nodes(role="data")):
            raise RuntimeError(f"no attempt has ended within {TIMEOUT_S} s")
        source.kill_all_nodes()
        chunk_size = sum(path.stat().st_size for path in location.glob("*/data-0/chunks/*") if int(path.name.split("-")[0]) > 2)
    return [f"no base backup of {STORE_SIZE_MIB} MiB within {TIMEOUT_S} s in {FREE_SIZE_MIB} MiB: unfinished attempts take {chunk_size / MIB:.1f} MiB"]


support.run_reproduction(reproduce)
