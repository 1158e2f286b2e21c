"""Two backups that start together into one directory can both pass its emptiness check; both exit with 0 and SHA256SUMS exists, but the backup is damaged.

Severity: loss
Trigger: operator action
Promise: O18, O17
Expected: one backup is refused before it writes, and a backup that exits with 0 matches its SHA256SUMS.
Got: both exit with 0. In 5 of 10 attempts `sha256sum --check` fails; in the others one backup has silently replaced the other.
Cause: src/backup/archive.cc:74 lists the directory but does not lock it or create a file exclusively. It stays empty until the first chunk is
complete, and both processes then write the same file names, each from its own snapshot.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import concurrent.futures
import subprocess
import threading
import time

import operator_support
import support


def update_rows(url, stop_event):
    with support.connect(url) as connection:
        while not stop_event.is_set():
            connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id IN (1, 2, 3, 4, 5, 6)")


def reproduce(is_control):
    with support.start_cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        operator_support.run_statements(cluster.urls[0], ["CREATE TABLE accounts (id int PRIMARY KEY, balance bigint)",
                                                          "INSERT INTO accounts SELECT n, 0 FROM generate_series(1, 600000) n"])
        stop_event = threading.Event()
        executor.submit(update_rows, cluster.urls[1], stop_event)
        violations = []
        try:
            for attempt in range(10):
                directories = [cluster.directory.parent / f"backup-{attempt}-{index if is_control else 0}" for index in range(2)]
                futures = []
                for directory in directories:
                    futures.append(executor.submit(operator_support.run_backup_tool, "backup", cluster, directory))
                    time.sleep(0.02)
                exit_statuses = [future.result().returncode for future in futures]
                check = subprocess.run(["sha256sum", "--check", "SHA256SUMS"], cwd=directories[0], text=True, capture_output=True)
                start_times = {future.result().stdout.split(" as of ")[-1].strip() for future in futures if future.result().returncode == 0}
                if 0 in exit_statuses and check.returncode != 0:
                    violations.append(f"exit statuses {exit_statuses}: {operator_support.get_last_line(check.stderr)}")
                elif not is_control and len(start_times) == 2:
                    violations.append(f"attempt {attempt}: both backups exited with 0, and one overwrote the other")
        finally:
            stop_event.set()
        return violations


support.run_reproduction(reproduce)
