"""If the archive's volume has become read-only, no command and no standby can read it, so pg_promote() fails.

Severity: promise
Trigger: ordinary fault
Promise: R10, R13; standby.md: pg_promote() "applies the rest of the archive". Only a restore is documented to need write access.
Expected: `archive list`, `archive check` and pg_promote() succeed, and the standby has the source's last commit.
Got: each read fails with "Read-only file system". Only snapshard_force_promotion() succeeds, without commits that the archive has.
Cause: DirectoryStore::Read() calls ReadWholeFile(), and SystemFileSystem::OpenFile() opens every file with O_RDWR.
"""

import ctypes
import subprocess

import archive_support
import operator_support
import support

CLONE_NEWNS = 0x20000


def reproduce(is_control):
    support.require_root()
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with archive_support.start_archived_cluster() as (source, location):
        cluster_id = archive_support.get_cluster_id(source)
        with archive_support.start_restored_cluster(location, "--latest", "--standby") as standby:
            standby.run_command("down")  # It must still lack the next commit.
            operator_support.run_statements(source.urls[0], ["CREATE TABLE payments (id int)", "INSERT INTO payments VALUES (1)"])
            source.run_command("down")
            subprocess.run(["mount", "--bind", "-o", "rw" if is_control else "ro", location, location], check=True)
            try:
                violations = []
                for command in ("list", "check"):
                    result = archive_support.run_archive_command(command, location, "--cluster-id", cluster_id, check=False)
                    if result.returncode != 0:
                        violations.append(f"archive {command} fails: {result.stdout.strip()}")
                standby.run_command("up")
                for query, expected in (("SELECT pg_promote()", [(True,)]), ("SELECT id FROM payments", [(1,)])):
                    outcome = operator_support.fetch_outcome(standby.urls[0], query)
                    if outcome != expected:
                        violations.append(f"{query} gives {outcome}; expected {expected}")
                return violations
            finally:
                subprocess.run(["umount", "--lazy", location])


support.run_reproduction(reproduce)
