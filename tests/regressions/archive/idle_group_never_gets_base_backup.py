"""If only the primary of an idle group cannot write to the archive, no base backup completes.

Severity: promise
Trigger: rare fault
Promise: R6, R9; continuous-backup.md: "If only a primary cannot reach the archive, a standby uploads instead after 8 to 18 s."
Expected: `archive backup` completes, as it does after one commit.
Got: it times out. The primary repeats its attempt, and no standby starts one.
Cause: a standby writes base backups only once it has taken over the uploads, which it does only if the archive lacks an entry of its log.
"""

import subprocess
import time

import archive_support
import storage_support
import support

PRIMARY_NAME = "data-0-0"
BACKUP_TIMEOUT_S = 60


def reproduce(is_control):
    support.require_root()
    with archive_support.start_archived_cluster() as (source, location):
        source.run_command("stop", PRIMARY_NAME)
        # The script remounts the archive only in this node's mount namespace.
        subprocess.run(["unshare", "--mount", "sh", "-c", 'mount --bind "$0" "$0" && exec "$@"', location,
                        source.binary, "cluster", "start", PRIMARY_NAME, "--dir", source.directory], check=True)
        source.run_command("up")
        assert support.wait_until(lambda: storage_support.get_node(source, PRIMARY_NAME)["state"] == "primary" or
                                  source.run_command("switchover", PRIMARY_NAME, check=False).returncode == 0)
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE payments (id serial)")
        archive_support.run_archive_command("backup", location)
        time.sleep(2 * archive_support.UPLOAD_DELAY_S)  # Every member has read the last head.
        process_id = storage_support.get_node(source, PRIMARY_NAME)["pid"]
        subprocess.run(["nsenter", "--mount", "--target", str(process_id), "mount", "-o", "remount,bind,ro", location], check=True)
        if is_control:
            connection.execute("INSERT INTO payments DEFAULT VALUES")
        result = archive_support.run_archive_command("backup", location, "--timeout", BACKUP_TIMEOUT_S, check=False)
        return [] if result.returncode == 0 else [f"archive backup fails: {result.stdout.strip()}"]


support.run_reproduction(reproduce)
