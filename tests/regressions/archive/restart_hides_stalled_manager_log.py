"""If only the managers cannot write to the archive after a restart of all nodes, a promotion succeeds without any later commit.

Severity: loss
Trigger: rare fault
Promise: R7, R13; standby.md: pg_promote() loses "about its last second", and otherwise fails with 55000.
Expected: `--latest` and pg_promote() fail, as they do if only the managers restart. The data groups can write to the archive.
Got: both succeed, and omit every commit since the restart.
Cause: a data member uploads nothing until the archive has the managers' new HistoryId. LogUploader::RunRound() then reports the overdue
    commit only if this process has uploaded before (`verified_checksum_`), so the restart looks like the end of the archive.
"""

import signal
import subprocess
import time

import psycopg

import archive_support
import support

COMMIT_COUNT = 12  # One each second.


def reproduce(is_control):
    support.require_root()
    with archive_support.start_archived_cluster() as (source, location):
        cluster_id = archive_support.get_cluster_id(source)
        support.connect(source.urls[0]).execute("CREATE TABLE payments (id serial)")
        time.sleep(archive_support.UPLOAD_DELAY_S)
        with archive_support.start_restored_cluster(location, "--latest", "--standby") as standby:
            for node in source.get_nodes(role="manager") if is_control else source.get_nodes():
                source.send_signal(node, signal.SIGKILL)
            for index in range(3):
                subprocess.run(["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o ro tmpfs "$0" && exec "$@"', location,
                                source.binary, "cluster", "start", f"manager-{index}", "--dir", source.directory], check=True)
            source.run_command("up")
            connection = support.connect(source.urls[0])
            for _ in range(COMMIT_COUNT):
                connection.execute("INSERT INTO payments DEFAULT VALUES")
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
