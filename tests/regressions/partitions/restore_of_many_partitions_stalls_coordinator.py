"""A backup of a table with 500 partitions and a foreign key exits with 0, but its restore does not finish: it blocks the coordinator and takes gigabytes.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: O20; "A table has at most 1,000 partitions" (docs/partitions.md); statements do not block an event loop
Expected: the restore of 5,000 rows finishes, and other sessions of the coordinator are served meanwhile.
Got: the ADD FOREIGN KEY blocks the event loop for seconds at a time, with about 2 GB. The restore had not finished after 235 s. With 365 partitions it takes 1 GB,
  and pg_restore fails with "the online build was abandoned because its coordinator lost its session". GRANT ON ALL TABLES IN SCHEMA with 1,000 partitions
  blocks the loop for 42 s, takes 5.8 GB, and ends with 40001, because the manager expires the coordinator's session.
Cause: DdlEditor::FinishBuild() (src/sql/ddl/ddl_editor.cc:281) stores each partition without yielding. Each Store() (line 106) encodes and decodes the parent with
  its copies of all partitions, and ApplyChange() (line 81) retains each replaced version, so time and memory are quadratic in the number of partitions.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import subprocess
import threading
import time
from pathlib import Path

import operator_support
import support
import upgrade_support

PARTITION_COUNT = 500
RESTORE_TIMEOUT_S = 70
MAX_STALL_S = 3
MAX_MEMORY_MB = 1000


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        url, directory = cluster.urls[0], cluster.directory.parent / "backup"
        operator_support.run_statements(url, [
            "CREATE DATABASE restored",
            "CREATE TABLE accounts (id int PRIMARY KEY)",
            "INSERT INTO accounts VALUES (1)",
            f"CREATE TABLE entries (account int {'' if is_control else 'REFERENCES accounts'}, day int, id bigint, amount numeric CHECK (amount <> 0),"
            " reference text, memo text, posted_at timestamptz DEFAULT now(), PRIMARY KEY (account, day, id)) PARTITION BY RANGE (day)",
            "CREATE INDEX ON entries (reference)",
            *(f"CREATE TABLE entries_{day} PARTITION OF entries FOR VALUES FROM ({day}) TO ({day + 1})" for day in range(PARTITION_COUNT)),
            f"INSERT INTO entries SELECT 1, id % {PARTITION_COUNT}, id, 1 FROM generate_series(1, 5000) id"])
        assert operator_support.run_backup_tool("backup", cluster, directory).returncode == 0
        status_file = Path(f"/proc/{cluster.get_nodes(role='coordinator')[0]['pid']}/status")
        bystander, latencies_s = support.connect(url), [0]
        restore = subprocess.Popen([cluster.binary, "restore", "--url", upgrade_support.replace_database(url, "restored"), directory],
                                   stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        timer = threading.Timer(RESTORE_TIMEOUT_S, restore.kill)
        timer.start()
        while restore.poll() is None and max(latencies_s) <= MAX_STALL_S:
            start_time = time.monotonic()
            bystander.execute("SELECT 1")
            latencies_s.append(time.monotonic() - start_time)
            time.sleep(0.05)
        timer.cancel()
        restore.kill()
        restore.wait()
        memory_mb = int(next(line.split()[1] for line in status_file.read_text().splitlines() if line.startswith("VmHWM"))) // 1024
        return [text for is_violated, text in (
            (restore.returncode != 0, f"the restore exited with {restore.returncode} (-9 if this script ended it): {operator_support.get_last_line(restore.stderr.read())}"),
            (max(latencies_s) > MAX_STALL_S, f"SELECT 1 took {max(latencies_s):.1f} s; expected under {MAX_STALL_S} s"),
            (memory_mb > MAX_MEMORY_MB, f"the coordinator took {memory_mb} MB; expected under {MAX_MEMORY_MB} MB"),
        ) if is_violated]


support.run_reproduction(reproduce)
