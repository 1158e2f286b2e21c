"""A standby that catches up on 50 MB of inserts takes gigabytes of memory, if an open bulk INSERT has long index keys.

Severity: crash
Trigger: ordinary fault
Promise: L22, L14, L4
Expected: the restarted standby queues at most 512 MiB behind its store.
Got: with two 8 MB keys in the open INSERT, its RSS passes 2,000 MiB, where the script kills it. After 100 MB of inserts it
  passed 3,000 MiB, and stayed at 370 MiB if that INSERT had committed.
Cause: src/datanode/group_state.cc:237 copies the Progress, with the first and last key of each undecided bulk load, into
  every write-back job. Each log entry with a spill starts a job, and the backlog limit counts only the job's rows.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import signal
import time
from pathlib import Path

import support

KEY_SIZE = 8_000_000
MAX_RESIDENT_MB = 2000


def get_resident_mb(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) // 256


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, cache_size_mb=64) as cluster:
        connection, loader = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text); CREATE INDEX ON documents (body)")
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY, note text)")
        loader.execute("BEGIN")
        try:
            loader.execute(f"INSERT INTO documents SELECT id, repeat(md5(id::text), {KEY_SIZE // 32}) FROM generate_series(1, 2) id")
        except support.psycopg.errors.ProgramLimitExceeded:
            return []
        loader.execute("COMMIT" if is_control else "SELECT count(*) FROM documents")
        cluster.run_command("stop", "data-0-2")
        connection.execute("INSERT INTO payments SELECT id, repeat('x', 100) FROM generate_series(1, 500000) id")
        cluster.run_command("start", "data-0-2")
        [standby] = cluster.get_nodes(name="data-0-2")
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline:
            if (resident_mb := get_resident_mb(standby["pid"])) > MAX_RESIDENT_MB:
                cluster.send_signal(standby, signal.SIGKILL)
                return [f"the standby's RSS reached {resident_mb} MiB"]
            time.sleep(0.02)
        return []


support.run_reproduction(reproduce)
