"""If the managers are lost under load, and the operator then stops a data primary, `--latest` and pg_promote() fail for good.

Severity: promise
Trigger: ordinary fault
Promise: R7, R13; continuous-backup.md: `--latest` fails "if the log of a group or of the managers ends over 5 s and one
    `archive_interval_ms` before the others". standby.md says the same of the promotion.
Expected: both succeed without the commits of the last upload interval, as they do if that primary is killed instead. Nothing commits
    without the managers, so all logs end within one interval.
Got: `archive list` succeeds before `cluster stop`, and reports a gap after it. pg_promote() gives 55000 after 20 s.
Cause: a primary that has handed over keeps `is_uploading_`. LogUploader::UpdateOverdueVersion() takes it for a standby that uploads for
    its primary, assumes that the managers still run, and stores the last commit as overdue in the group's head.
"""

import signal
import time
from pathlib import Path

import psycopg

import archive_support
import support

UPLOAD_INTERVAL_MS = 2000
# The groups learn of a commit from the reply to their next heartbeat.
HEARTBEAT_DELAY_S = 0.7
SURVIVAL_S = 12


def reproduce(is_control):
    with archive_support.start_archived_cluster() as (source, location):
        cluster_id = archive_support.get_cluster_id(source)
        source.apply_settings(archive_interval_ms=UPLOAD_INTERVAL_MS)
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE payments (id serial PRIMARY KEY)")
        with archive_support.start_restored_cluster(location, "--latest", "--standby") as standby:
            managers = source.get_nodes(role="manager")
            log_directory = Path(location, cluster_id, "manager", "log")
            object_names = set(log_directory.iterdir())
            while set(log_directory.iterdir()) == object_names:
                connection.execute("INSERT INTO payments DEFAULT VALUES")
                time.sleep(0.02)
            # This commit directly follows an upload of the managers.
            connection.execute("INSERT INTO payments DEFAULT VALUES")
            time.sleep(HEARTBEAT_DELAY_S)
            for node in managers:
                source.send_signal(node, signal.SIGKILL)
            time.sleep(SURVIVAL_S)
            archive_support.run_archive_command("list", location, "--cluster-id", cluster_id)
            if not is_control:
                source.run_command("stop", source.get_nodes(role="data", state="primary")[0]["name"], check=False)
            source.kill_all_nodes()

            violations = []
            result = archive_support.run_archive_command("list", location, "--cluster-id", cluster_id, check=False)
            if result.returncode != 0:
                violations.append(f"archive list fails: {result.stdout.splitlines()[0]}")
            try:
                support.connect(standby.urls[0]).execute("SELECT pg_promote()")
            except psycopg.errors.ObjectNotInPrerequisiteState as error:
                violations.append(f"pg_promote() fails: {error.diag.message_primary}")
            return violations


support.run_reproduction(reproduce)
