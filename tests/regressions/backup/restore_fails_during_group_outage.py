"""A restore gives up 15 s after a data group of its target has stopped, and leaves a partly loaded database.

Severity: promise (a needless failure)
Trigger: rare fault
Promise: O17
Expected: the restore repeats its statements for 5 minutes, and succeeds once the group is back.
Got: exit status 1, "group 0 has had no reachable primary".
Cause: RunWithRetries() (src/backup/client.cc) makes 10 attempts. From the outage's 10th second on, each gets 57P03 without a wait.
"""

import subprocess
import time

import operator_support
import support

OUTAGE_DURATION_S = 18
ROW_COUNT = 100


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        backup_directory = cluster.directory.parent / "backup"
        operator_support.run_statements(cluster.urls[0], [
            "CREATE TABLE payments (id int PRIMARY KEY)", f"INSERT INTO payments SELECT generate_series(1, {ROW_COUNT})"])
        operator_support.run_program(cluster.binary, "backup", "--url", cluster.urls[0], backup_directory)
        operator_support.run_statements(cluster.urls[0], ["DROP TABLE payments"])
        if not is_control:
            for member_index in range(3):
                cluster.run_command("stop", f"data-0-{member_index}", "--force")
        with subprocess.Popen([cluster.binary, "restore", "--url", cluster.urls[0], backup_directory], stderr=subprocess.PIPE, text=True) as restore:
            time.sleep(OUTAGE_DURATION_S)
            cluster.run_command("up")
            error_output = restore.communicate()[1]
        if restore.returncode != 0:
            return [f"restore exited with {restore.returncode}: {operator_support.get_last_line(error_output)}"]
        row_count = support.fetch_value(support.connect(cluster.urls[0]), "SELECT count(*) FROM payments")
        return [] if row_count == ROW_COUNT else [f"payments has {row_count} rows; expected {ROW_COUNT}"]


support.run_reproduction(reproduce)
