"""After remove-group and add-group, restores require the removed group's log index of the new group with the same number.

Severity: loss
Trigger: plain use
Promise: R6, R7, R9; operations.md: "A restored cluster has the groups that served at its point in time".
Expected: a base backup completes, and `--latest` restores every row.
Got: no base backup completes, and no point after the add-group can be restored, until the new group's log has reached that index. Then the
    restore of an earlier point exits with 0, and its managers stop with "the manager group has lost committed entries".
Cause: ManagerPrimary::HandleHeartbeat() accepts the progress of the leaving group until the ChangeLayout that releases it is applied. That
    RecordRestoreBounds follows the ChangeLayout in the log, and ManagerState::Apply() adds the erased entry to reported_indexes_ again.
    The script does not force that race. It pauses the manager standbys, which is not necessary, and repeats the resizes.
Control: no commits and no pauses during remove-group, so the leaving groups append nothing.
"""

import signal
import threading
import time

import archive_support
import resize_support
import support

ROW_COUNT = 2000  # Each has its own transaction, which advances the log of the group that leaves.
PAUSE_S = 0.2
CYCLE_COUNT = 16


def remove_group(source, is_control):
    standbys = [node for node in source.get_nodes(role="manager") if node["state"] != "primary" and not is_control]
    with resize_support.run_in_background(source, "remove-group", "--count", 3) as process:
        def commit_transactions():
            with support.connect(source.urls[0]) as connection:
                while not is_control and process.poll() is None:
                    connection.execute("INSERT INTO events DEFAULT VALUES")
                    time.sleep(0.01)

        writer = threading.Thread(target=commit_transactions)
        writer.start()
        while process.poll() is None:
            for node in standbys:
                source.send_signal(node, signal.SIGSTOP)
            time.sleep(PAUSE_S)
            for node in standbys:
                source.send_signal(node, signal.SIGCONT)
            time.sleep(0.03)
        writer.join()
        assert process.returncode == 0, f"remove-group has failed: {process.stderr.read()}"


def reproduce(is_control):
    with archive_support.start_archived_cluster(group_count=4, archive_interval_ms=100) as (source, location):
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE entries (id serial PRIMARY KEY); CREATE TABLE events (id serial PRIMARY KEY)")
        cluster_id = archive_support.get_cluster_id(source)
        for cycle in range(1, CYCLE_COUNT + 1):
            for _ in range(ROW_COUNT):
                connection.execute("INSERT INTO entries DEFAULT VALUES")
            remove_group(source, is_control)
            source.run_command("add-group", "--count", 3)
            connection.execute("INSERT INTO entries DEFAULT VALUES")
            result = archive_support.run_archive_command("backup", location, "--cluster-id", cluster_id, "--timeout", 15, check=False)
            print(f"cycle {cycle}: {result.stdout.strip()}")
            try:
                with archive_support.start_restored_cluster(location, "--cluster-id", cluster_id, "--latest") as restored:
                    row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM entries")
                if row_count == cycle * (ROW_COUNT + 1):
                    continue
                symptom = f"the restored table has {row_count} rows; expected {cycle * (ROW_COUNT + 1)}"
            except RuntimeError as error:
                symptom = str(error)
            print(archive_support.run_archive_command("check", location, "--cluster-id", cluster_id, check=False).stdout)
            return [f"cycle {cycle}: {symptom}"]
    return []


support.run_reproduction(reproduce)
