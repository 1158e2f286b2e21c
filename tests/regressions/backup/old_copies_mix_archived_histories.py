"""A cluster on old copies mixes two histories in its archive if only data groups have uploaded since the copy.

Severity: needless failure
Trigger: operator action against the manual, with copies of running nodes that are newer than the last upload of the managers
Promise: docs/continuous-backup.md, Restore
Expected: `--latest` restores a state of one history, or fails.
Got: the restore succeeds, but the restored managers exit with XX001, "has lost committed entries".
Cause: the managers find nothing of the first history in their part of the archive, and a restore does not compare a group's log with their history.
"""

import shutil
import signal
import subprocess
import time

import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        archive, copy, data = (cluster.directory / name for name in ("archive", "copy", "data"))

        def run_archive_command(command, *options):
            return subprocess.run([support.arguments.binary, "archive", command, archive, *map(str, options)], capture_output=True, text=True)

        def insert_rows(history, row_count):
            connection = support.connect(cluster.urls[0])
            for index in range(row_count):
                connection.execute("INSERT INTO items VALUES (%s, %s)", [index, history])
            time.sleep(2)

        support.connect(cluster.urls[0]).execute("CREATE TABLE items (id int PRIMARY KEY, history int)")
        archive.mkdir()
        cluster.apply_settings(archive_location=str(archive), archive_interval_ms=50)
        assert support.wait_until(lambda: "Latest point" in run_archive_command("list").stdout)
        # A file in place of their log directory fails the uploads of the managers only.
        manager_log = next(archive.glob("*/manager/log"))
        nodes = cluster.get_nodes()
        for node in nodes:
            cluster.send_signal(node, signal.SIGSTOP)
        time.sleep(1)
        if not is_control:
            manager_log.rename(cluster.directory / "manager-log")
            manager_log.touch()
        shutil.copytree(data, copy)
        for node in nodes:
            cluster.send_signal(node, signal.SIGCONT)
        cluster.run_command("wait", "--all")
        insert_rows(history=1, row_count=300)
        cluster.kill_all_nodes()
        if not is_control:
            manager_log.unlink()
            (cluster.directory / "manager-log").rename(manager_log)

        shutil.rmtree(data)
        copy.rename(data)
        cluster.run_command("up")
        support.connect(cluster.urls[0]).execute("COMMENT ON TABLE items IS 'second history'")
        insert_rows(history=2, row_count=20)
        cluster.kill_all_nodes()
        cluster.directory /= "restored"
        if run_archive_command("restore", "--dir", cluster.directory, "--port", support.arguments.port, "--latest").returncode != 0:
            return []
        result = cluster.run_command("up", "--timeout", 15, check=False)
        if result.returncode != 0:
            errors = [line for file in cluster.directory.glob("logs/*.log") for line in file.read_text().splitlines() if "level=error" in line]
            return [f"the restored cluster does not start: {errors[:1] or result.stderr}"]
        connection = support.connect(cluster.run_command("url").stdout.split()[0])
        row_count = support.fetch_value(
            connection, "SELECT count(*) FROM items WHERE history = 1 AND obj_description('items'::regclass, 'pg_class') IS NOT NULL")
        return [f"the second history has {row_count} rows of the first"] if row_count else []


support.run_reproduction(reproduce)
