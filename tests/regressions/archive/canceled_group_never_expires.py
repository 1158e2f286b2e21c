"""The archived rows of a group whose add-group was canceled never expire.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: R6, archive_retention_s: "The cluster keeps the last base backup before that period, and deletes what precedes it".
Expected: after several retention periods, the canceled group has no log object or chunk.
Got: its log, which has a copy of each imported row, and its checkpoints stay for as long as the archive exists.
Cause: RemoveRetiredGroups() (src/archive/base_backup_writer.cc:33) finds retired groups only through the managers' manifests, and no
    manifest lists a group that never had buckets.
Repeats: 3 of 3 runs; control, in which the group is added and then removed, 0 of 2.
"""

import subprocess
import time

import archive_support
import support


def list_group_objects(location):
    return [*location.glob("*/data-1/log/*"), *location.glob("*/data-1/chunks/*")]


def reproduce(is_control):
    settings = {"archive_interval_ms": 100, "archive_backup_interval_s": 2, "archive_retention_s": 2}
    with archive_support.start_archived_cluster(**settings) as (source, location):
        support.connect(source.urls[0]).execute("CREATE TABLE entries AS SELECT generate_series(1, 50000) AS id")
        if is_control:
            source.run_command("add-group")
            archive_support.run_archive_command("backup", location)
            source.run_command("remove-group")
        else:
            command = [source.binary, "cluster", "add-group", "--dir", source.directory, "--max-rows-per-second", "100"]
            with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as resize:
                assert support.wait_until(lambda: list_group_objects(location)), "the new group has archived nothing after 30 s"
                time.sleep(3)
                source.run_command("cancel-resize")
                resize.kill()
        if support.wait_until(lambda: not list_group_objects(location), timeout_s=25):
            return []
        paths = list_group_objects(location)
        return [f"{len(paths)} objects of data-1 with {sum(path.stat().st_size for path in paths)} bytes remain after 25 s"]


support.run_reproduction(reproduce)
