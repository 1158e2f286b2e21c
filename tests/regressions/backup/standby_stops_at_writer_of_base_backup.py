"""A standby never follows its source if a writer was open during the base backup.

Severity: major
Trigger: ordinary use
Promise: docs/standby.md, Create it
Expected: the standby applies the source's later commits, because the writer committed before the standby's creation.
Got: it stays at the restored state, and logs 55000. pg_promote() fails.
Cause: StepReader::CheckStep() compares IDs with backup_xmax also in the steps that the restore has applied.
Repeats: every run.
"""

import subprocess
import tempfile
import time

import support


def run_archive_command(*options, check=True):
    command = [str(part) for part in (support.arguments.binary, "archive", *options)]
    return subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True, timeout=120).stdout


def reproduce(is_control):
    with (tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as location,
          support.start_cluster(group_count=1, coordinator_count=1, archive_location=location) as source):
        assert support.wait_until(lambda: "Base backup" in run_archive_command("list", location, check=False))
        writer = support.connect(source.urls[0])
        writer.execute("CREATE TABLE entries (id int PRIMARY KEY)")
        writer.execute("BEGIN")
        writer.execute("INSERT INTO entries VALUES (1)")
        if is_control:
            writer.execute("COMMIT")
        run_archive_command("backup", location)
        writer.execute("COMMIT")
        time.sleep(3)  # Six times archive_interval_ms, so that --latest includes the commit.
        standby = support.Cluster(source.directory.with_name("standby"), source.binary)
        run_archive_command("restore", location, "--dir", standby.directory,
                            "--port", support.arguments.port + 50, "--latest", "--standby")
        try:
            standby.run_command("up")
            reader = support.connect(standby.run_command("url").stdout.split()[0])
            writer.execute("INSERT INTO entries VALUES (2)")
            has_rows = support.wait_until(lambda: support.fetch_value(reader, "SELECT count(*) FROM entries") == 2)
            return [] if has_rows else ["the standby lacks row 2 after 30 s"]
        finally:
            standby.kill_all_nodes()


support.run_reproduction(reproduce)
