"""While a job truncates a staging table in a loop, backups fail with 40001.

Severity: promise
Trigger: plain use
Promise: O17
Expected: all 5 backups succeed.
Got: they exit with 1, because the schema has changed since the export of the snapshot.
Cause: src/backup/backup.cc:95 tries 10 times without a delay, and each attempt imports the snapshot
into one connection after another, so any DDL in that time fails it.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import concurrent.futures
import threading

import operator_support
import support


def repeat_statement(url, statement, stop_event):
    with support.connect(url) as connection:
        while not stop_event.is_set():
            connection.execute(statement)


def reproduce(is_control):
    violations = []
    stop_event = threading.Event()
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          concurrent.futures.ThreadPoolExecutor() as executor):
        operator_support.run_statements(cluster.urls[0], ["CREATE TABLE staging (id int)"])
        statement = "DELETE FROM staging" if is_control else "TRUNCATE staging"
        job = executor.submit(repeat_statement, cluster.urls[0], statement, stop_event)
        try:
            for index in range(5):
                result = operator_support.run_backup_tool(
                    "backup", cluster, cluster.directory.parent / f"backup{index}", "--jobs", 64)
                if result.returncode != 0:
                    violations.append(operator_support.get_last_line(result.stderr))
        finally:
            stop_event.set()
        job.result()
    return violations


support.run_reproduction(reproduce)
