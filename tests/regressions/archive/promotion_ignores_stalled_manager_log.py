"""If only the managers cannot write to the archive, pg_promote() and `--latest` succeed without all later commits, and `archive check` reports nothing.

Severity: loss
Trigger: ordinary fault
Promise: R7, R10, R13; standby.md: the promotion fails with 55000 for "an archive in which one group's log ends over 5 s and one
    `archive_interval_ms` before the others". continuous-backup.md says the same of `--latest`.
Expected: both fail, as they do if a data group's uploads have stopped. The operator can then repair the managers' hosts, and lose nothing.
Got: both succeed with the state before the outage, however long it has lasted, although the data group's log has the later rows.
Cause: CheckIsArchiveEnd() (src/archive/archive_end.cc) runs only if a step of the managers lacks a group's entries. Nothing compares
    the end of the managers' log with the later objects of the data groups.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import tempfile
import time
from pathlib import Path

import psycopg

import archive_support
import operator_support
import support

OUTAGE_S = 10


def count_payments(cluster):
    with support.connect(cluster.urls[0]) as connection:
        return support.fetch_value(connection, "SELECT count(*) FROM payments")


def reproduce(is_control):
    with archive_support.start_archived_cluster() as (source, location), tempfile.TemporaryDirectory() as parent:
        # The link stands for the mount on the hosts of one role.
        mount_link = Path(parent) / "mount"
        mount_link.symlink_to(location)
        source.run_command("down")
        operator_support.write_settings(source.directory, archive_location=str(mount_link))
        for node in source.get_nodes(role="data" if is_control else "manager"):
            source.run_command("start", node["name"])
        operator_support.write_settings(source.directory, archive_location=str(location))
        source.run_command("up")
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE payments (id serial PRIMARY KEY)")
        archive_support.run_archive_command("backup", location)

        with archive_support.start_restored_cluster(location, "--latest", "--standby") as standby:
            mount_link.unlink()
            for _ in range(OUTAGE_S):
                connection.execute("INSERT INTO payments DEFAULT VALUES")
                time.sleep(1)

            violations = []
            for command in ("list", "check"):
                if archive_support.run_archive_command(command, location, "--cluster-id", archive_support.get_cluster_id(source), check=False).returncode == 0:
                    violations.append(f"archive {command} exits with 0, although the managers' log ends {OUTAGE_S} s before that of data-0")
            try:
                support.connect(standby.urls[0]).execute("SELECT pg_promote()")
                violations.append(f"pg_promote() succeeds with {count_payments(standby)} of {OUTAGE_S} rows")
            except psycopg.errors.ObjectNotInPrerequisiteState:
                pass
            return violations


support.run_reproduction(reproduce)
