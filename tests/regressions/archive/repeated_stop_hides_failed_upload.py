"""If `cluster down` is repeated after its upload has failed, it exits with 0 without an upload, and `--latest` silently lacks acknowledged commits.

Severity: loss
Trigger: ordinary fault
Promise: R7; continuous-backup.md: "Once `cluster down` has exited with 0 on every host, `--latest` has every acknowledged commit."
Expected: the command exits with 1 until a start has completed the archive. An operator or a script that repairs the archive and repeats
    the failed command must not conclude that the data directories can be deleted.
Got: the second command exits with 0, and the restore succeeds without the commits of the outage.
Cause: StopNodes() (src/cluster/launcher.cc) reads `stop-error` only for a process that it has stopped itself, and TakeStopError()
    removes that file. A member that has crashed, or whose stop under systemd has failed, is not reported either.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import tempfile
from pathlib import Path

import archive_support
import support


def check_crashed_cluster():
    """No member uploads the last commit before the crash, and each then runs alone, without a primary."""
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as parent:
        location = Path(parent) / "archive"
        location.mkdir()
        with support.start_cluster(1, 1, 1, archive_location=str(location), archive_interval_ms=100) as source:
            archive_support.wait_for_base_backup(location)
            moved_location = location.rename(Path(parent) / "unmounted")
            support.connect(source.urls[0]).execute("CREATE TABLE payments AS SELECT 1 AS id")
            source.kill_all_nodes()
            moved_location.rename(location)
            if source.run_command("down", check=False).returncode == 0:
                return ["cluster down has exited with 0 after a crash of all members"]
            for node in source.get_nodes():
                source.run_command("start", node["name"])
                source.run_command("stop", node["name"], check=False)
            if source.run_command("down", check=False).returncode == 0:
                return ["cluster down has exited with 0 although no group has had a primary since its crash"]
            source.run_command("up")
            source.run_command("down")
        with archive_support.start_restored_cluster(location, "--latest") as restored:
            assert support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM payments") == 1
        return []


def check_failed_upload(is_control):
    with tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as parent:
        location = Path(parent) / "archive"
        location.mkdir()
        with support.start_cluster(1, 1, 1, archive_location=str(location), archive_interval_ms=100) as source:
            archive_support.wait_for_base_backup(location)
            connection = support.connect(source.urls[0])
            connection.execute("CREATE TABLE payments (id int PRIMARY KEY)")
            archive_support.run_archive_command("backup", location)

            moved_location = location.rename(Path(parent) / "unmounted")
            connection.execute("INSERT INTO payments VALUES (1)")
            assert source.run_command("down", check=False).returncode == 1
            moved_location.rename(location)
            if is_control:
                source.run_command("up")
            if source.run_command("down", check=is_control).returncode != 0:
                return []
        with archive_support.start_restored_cluster(location, "--latest") as restored:
            row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM payments")
        return [] if row_count == 1 else ["cluster down has exited with 0, but --latest lacks the acknowledged row"]


support.run_reproduction(lambda is_control: check_failed_upload(is_control) + ([] if is_control else check_crashed_cluster()))
