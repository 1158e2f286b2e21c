"""If the manager primary's clock is set back while a group cannot write to the archive, a promotion succeeds without the later commits.

Severity: loss
Trigger: rare fault
Promise: R7, R13; continuous-backup.md: `--latest` fails "if the log of a group or of the managers ends over 5 s and one
    `archive_interval_ms` before the others". standby.md says the same of the promotion.
Expected: `archive check` and pg_promote() fail, as they do with a steady clock.
Got: both succeed, and omit every commit since the group's last upload.
Cause: CheckIsArchiveEnd() and BatchReader::CheckAwaitsUpload() subtract the time of the first such commit from that of a later step.
    The difference is negative until the clock has reached that time again.
"""

import signal
import subprocess
import time

import psycopg

import archive_support
import clock_support
import support

CLOCK_OFFSET_S = 600
COMMIT_COUNT = 12  # One each second.


def reproduce(is_control):
    support.require_root()
    with clock_support.preload_clock_library() as set_clock_offset:
        set_clock_offset(CLOCK_OFFSET_S)
        with archive_support.start_archived_cluster() as (source, location):
            cluster_id = archive_support.get_cluster_id(source)
            support.connect(source.urls[0]).execute("CREATE TABLE payments (id serial)")
            time.sleep(archive_support.UPLOAD_DELAY_S)
            with archive_support.start_restored_cluster(location, "--latest", "--standby") as standby:
                nodes = source.get_nodes(role="data")
                for node in nodes:
                    source.send_signal(node, signal.SIGKILL)
                for node in nodes:
                    subprocess.run(["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o ro tmpfs "$0" && exec "$@"', location,
                                    source.binary, "cluster", "start", node["name"], "--dir", source.directory], check=True)
                source.run_command("up")
                connection = support.connect(source.urls[0])
                for _ in range(COMMIT_COUNT):
                    connection.execute("INSERT INTO payments DEFAULT VALUES")
                    set_clock_offset(CLOCK_OFFSET_S if is_control else 0)
                    time.sleep(1)
                source.kill_all_nodes()

                violations = []
                if archive_support.run_archive_command("check", location, "--cluster-id", cluster_id, check=False).returncode == 0:
                    violations.append("archive check reports an intact archive")
                connection = support.connect(standby.urls[0])
                try:
                    connection.execute("SELECT pg_promote()")
                except psycopg.errors.ObjectNotInPrerequisiteState:
                    return violations
                row_count = support.fetch_value(connection, "SELECT count(*) FROM payments")
                return violations + [f"pg_promote() succeeds with {row_count} of {COMMIT_COUNT} acknowledged rows"]


support.run_reproduction(reproduce)
