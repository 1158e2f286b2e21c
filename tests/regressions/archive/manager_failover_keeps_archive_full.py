"""If the managers fail over while a base backup has filled the archive, nothing removes its chunks, and no log is ever archived again.

Severity: promise
Trigger: ordinary fault
Promise: R6, R9; CHANGELOG.md: "Failed attempts and canceled groups leave no objects".
Expected: the group removes the chunks of its failed attempt, and the log reaches the archive again, as it does without the failover.
Got: the chunks stay, the volume stays full, and the latest restorable point no longer advances. No command lists or deletes those chunks.
Cause: the new manager primary cannot store its HistoryId in the full archive, so LogUploader::RunRound() clears `is_uploading_` on each
    data member. BaseBackupWriter::Run() then skips every round, including RemoveUnusedObjects(), which alone would free the space.
"""

import ctypes
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import archive_support
import support

CLONE_NEWNS = 0x20000
MIB = 1 << 20
STORE_SIZE_MIB = 16
FREE_SIZE_MIB = 9  # The first chunk of 8 MiB fits.
ROW_SIZE = MIB // 16
TIMEOUT_S = 45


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


def read_latest_time(location):
    """Returns an empty text if `archive list` fails."""
    match = re.search(r"Latest point: (\S+)Z", archive_support.run_archive_command("list", location, check=False).stdout)
    return match[1].replace("T", " ") if match else ""


def switch_manager_primary(cluster):
    cluster.run_command("switchover", cluster.get_nodes(role="manager", state="standby")[0]["name"])


def check_full_archive(mount_point, is_control):
    location = mount_point / "archive"
    location.mkdir()
    with support.start_cluster(1, 1, 1, archive_location=str(location)) as source:
        archive_support.wait_for_base_backup(location)
        # The next primary's first expiry removes the log before that backup, which must not free space later.
        switch_manager_primary(source)
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE documents (id serial PRIMARY KEY, content bytea)")
        for _ in range(STORE_SIZE_MIB * MIB // ROW_SIZE):
            connection.execute("INSERT INTO documents (content) VALUES (%b)", (os.urandom(ROW_SIZE),))
        archive_support.run_archive_command("backup", location)
        used_size = shutil.disk_usage(mount_point).used
        subprocess.run(["mount", "-o", f"remount,size={used_size + FREE_SIZE_MIB * MIB}", mount_point], check=True)

        archive_support.run_archive_command("backup", location, "--timeout", 0, check=False)
        log_paths = [Path(node["log_file"]) for node in source.get_nodes(role="data")]
        assert support.wait_until(lambda: any("base backups: 53100" in path.read_text() for path in log_paths)), "no attempt has failed"
        # This stands for the log, which takes the space that the attempt has left. The next round follows after 5 s.
        subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(mount_point).used}", mount_point], check=True)
        if not is_control:
            switch_manager_primary(source)
        connection.execute("INSERT INTO documents DEFAULT VALUES")
        commit_time = archive_support.get_current_time()
        if support.wait_until(lambda: read_latest_time(location) > commit_time, TIMEOUT_S):
            return []
        source.kill_all_nodes()
        chunk_size = sum(path.stat().st_size for path in location.glob("*/data-0/chunks/*") if int(path.name.split("-")[0]) > 2)
        free_size = shutil.disk_usage(mount_point).free
    return [f"a commit is not restorable after {TIMEOUT_S} s: a failed attempt takes {chunk_size / MIB:.1f} MiB, and {free_size} bytes are free"]


support.run_reproduction(reproduce)
