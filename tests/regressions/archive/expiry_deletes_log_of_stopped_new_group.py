"""An expiry deletes the log of a new group that is stopped before its resize, so the times after its switch cannot be restored.

Severity: loss
Trigger: operator action. The new group is stopped for longer than archive_retention_s.
Promise: R6, R9; operations.md: until the base backup after the switch is complete, "a restore uses the previous one". Only below cluster
    version 5 does it refuse those times.
Expected: a time after the switch is restored.
Got: the restore fails with "a resize to 2 groups has switched the buckets", and `archive check` exits with 1.
Cause: BackupExpiry::RemoveRetiredGroups() asks MayBeNewGroup() only for a group without parts. If its last part has expired, it deletes the
    part and the whole log. After its start, the group continues that log, and may have no part up to the last complete base backup.
Control: the new group is not stopped.
"""

import contextlib
import signal
import tempfile
import time
from pathlib import Path

import archive_support
import operator_support
import support

ROW_COUNT = 1000


@contextlib.contextmanager
def block_checkpoint_uploads(group_directory):
    chunk_directory = group_directory / "chunks"
    unreachable_directory = chunk_directory.rename(group_directory / "unreachable")
    chunk_directory.touch()
    yield
    chunk_directory.unlink()
    unreachable_directory.rename(chunk_directory)


def reproduce(is_control):
    with operator_support.create_hosts(3) as hosts, tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as location:
        url = operator_support.install_cluster(hosts, "--hosts host1,host2,host3 --groups 1 --coordinators 1", archive_location=location,
                                               archive_backup_interval_s=3, archive_retention_s=3)[0]
        operator_support.run_statements(url, ["CREATE TABLE entries (id int PRIMARY KEY)", f"INSERT INTO entries SELECT generate_series(1, {ROW_COUNT})"])
        archive_support.wait_for_base_backup(location)
        cluster_directory = next(Path(location).glob("*/manager")).parent
        hosts[0].run_command("add-group", "--hosts", "host1,host2,host3")
        operator_support.copy_configuration(hosts[0], hosts)
        for host in hosts:
            host.run_command("reload")
        for host in hosts:
            host.run_command("up", "--host", host.name, "--create", "--first-group", 1)
        assert support.wait_until(lambda: list(cluster_directory.glob("data-1/base/0*")), 60), "the group has archived no part"
        for host in [] if is_control else hosts:
            for name, node in host.read_nodes().items():
                if name.startswith("data-1-") and node["host"] == host.name:
                    host.run_command("stop", name, "--force", check=False)
        last_part_name = max(cluster_directory.glob("data-1/base/0*")).name
        assert support.wait_until(lambda: min(path.name for path in cluster_directory.glob("manager/base/0*")) > last_part_name, 60), "no expiry has run"
        time.sleep(1)
        # The default settings keep the target time from expiring.
        for host in hosts:
            host.send_signal(signal.SIGKILL)
            operator_support.write_settings(host.directory, archive_backup_interval_s=86400, archive_retention_s=604800)
        assert support.wait_until(lambda: not any(host.list_pids() for host in hosts)), "a node has not exited"

        # A base backup is in progress. This replaces the long upload of a large store.
        with block_checkpoint_uploads(cluster_directory / "data-0"):
            archive_support.run_archive_command("backup", location, "--timeout", 0, check=False)
            for host in hosts:
                host.run_command("up", "--host", host.name)
            hosts[0].run_command("wait", "--all")
            hosts[0].run_command("resize", "--groups", 2)
            operator_support.run_statements(url, ["INSERT INTO entries VALUES (0)"])
            target_time = archive_support.get_current_time()
            time.sleep(1)
        archive_support.run_archive_command("backup", location)
        print("archive check exited with", archive_support.run_archive_command("check", location, check=False).returncode)
        try:
            with archive_support.start_restored_cluster(location, "--time", target_time, port_offset=100) as restored:
                row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM entries")
        except RuntimeError as error:
            return [str(error)]
    return [] if row_count == ROW_COUNT + 1 else [f"the restored table has {row_count} rows; expected {ROW_COUNT + 1}"]


support.run_reproduction(reproduce)
