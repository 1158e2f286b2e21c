"""Before `raise-version`, an intact archive with an `archive_interval_ms` above 5 s is reported to have a gap, so `--latest` fails.

Severity: promise
Trigger: rare use
Promise: R7, R10; continuous-backup.md: `--latest` fails only "if a group's log ends over 5 s and one `archive_interval_ms` before the others".
Expected: `archive list` prints the latest point, as that of the previous release does for the same archive.
Got: "the archive has a gap" and exit status 1, whenever the managers' last upload is over 5.5 s after a group's. Restarts cause such offsets.
    From reading: `archive check`, a restore and a standby share that test, also for an archive of the previous release.
Cause: LogHead::upload_interval_ms exists only from cluster version 5 on. Without it, ReadUploadInterval() (src/archive/archive_end.cc)
    assumes the default of 500 ms, although the setting can be up to 60,000.
Repeats: 3 of 3 runs; control 0 of 1. A cluster that was upgraded from 3f5e11b6 shows it too.
"""

import tempfile
import time

import archive_support
import operator_support
import support

UPLOAD_INTERVAL_S = 12
UPLOAD_OFFSET_S = 8  # From the data group's upload to that of the managers.


def reproduce(is_control):
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as location, archive_support.manage_new_cluster() as cluster:
        archive_support.create_cluster_of_version(cluster, 6 if is_control else 5)
        operator_support.write_settings(cluster.directory, archive_location=location, archive_interval_ms=100)
        archive_support.start_nodes(cluster)
        archive_support.wait_for_base_backup(location)
        cluster.run_command("down")

        # A member uploads at multiples of the interval after its start.
        operator_support.write_settings(cluster.directory, archive_interval_ms=UPLOAD_INTERVAL_S * 1000)
        for node in cluster.get_nodes(role="data"):
            cluster.run_command("start", node["name"])
        time.sleep(UPLOAD_OFFSET_S)
        archive_support.start_nodes(cluster)
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE payments (id serial PRIMARY KEY)")
        deadline = time.monotonic() + UPLOAD_INTERVAL_S + 3
        while time.monotonic() < deadline:
            connection.execute("INSERT INTO payments DEFAULT VALUES")
            result = archive_support.run_archive_command("list", location, check=False)
            if result.returncode != 0:
                return [f"archive list fails for an intact archive: {result.stdout.splitlines()[0]}"]
            time.sleep(0.3)
    return []


support.run_reproduction(reproduce)
