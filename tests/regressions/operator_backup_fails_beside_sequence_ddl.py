"""While a job runs `TRUNCATE staging RESTART IDENTITY` ten times a second, every backup of a schema with 1,000 serial columns fails.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: O17 (a backup is one snapshot and takes no locks), D1
Expected: the backup succeeds, as it does beside the same TRUNCATE without RESTART IDENTITY.
Got: "could not serialize access due to a concurrent change to the sequence" for 5 of 5 backups. DROP TABLE of a table with a serial column
has the same effect. With 100 serial columns, 3 of 10 backups failed.
Cause: src/sql/dump/schema_dump.cc:207 reads each sequence with its own round trip through the manager's log, and the read gives 40001 if the
sequence was altered or dropped after the snapshot. src/backup/backup.cc:95 repeats only the import of the snapshot, and not ReadSchema (line 102).
Repeats: 2 of 2 runs; control 0 of 1.
"""

import concurrent.futures
import threading

import operator_support
import support


def repeat_statement(url, statement, stop_event):
    with support.connect(url) as connection:
        while not stop_event.wait(0.1):
            connection.execute(statement)


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        operator_support.run_statements(cluster.urls[0], [f"CREATE TABLE t{number} (id serial)" for number in range(1000)] + ["CREATE TABLE staging (id serial)"])
        stop_event = threading.Event()
        future = executor.submit(repeat_statement, cluster.urls[1], "TRUNCATE staging" + ("" if is_control else " RESTART IDENTITY"), stop_event)
        try:
            results = [operator_support.run_backup_tool("backup", cluster, cluster.directory.parent / f"backup-{attempt}") for attempt in range(5)]
        finally:
            stop_event.set()
        future.result()
        return [operator_support.get_last_line(result.stderr) for result in results if result.returncode != 0]


support.run_reproduction(reproduce)
