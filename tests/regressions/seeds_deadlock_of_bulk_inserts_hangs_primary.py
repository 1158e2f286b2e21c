"""A deadlock of two large INSERTs puts the data primary in an infinite loop; after the second such deadlock the group has no primary.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: G23, L14, P5
Expected: one of the two transactions gets 40P01 or 40001, the other continues, and every node keeps answering.
Got: the primary uses a full core, answers nothing and outlives SIGTERM. Both transactions get 40001 after the failover.
  The same statements then hang the new primary, and the group stops.
Cause: src/datanode/request_access.cc:154. ReleaseNewLock() releases all acquisitions since line 135, including a spilled lock that the
  other transaction restored to this owner during the wait (line 161). That grants the other's request, which does the same in return.
  The two coroutines resume each other within one turn, so no timer or probe runs. Line 221 has the same release. Simulation seed 1745.
Repeats: 2 of 2 runs; control 0 of 2.
"""

import concurrent.futures
import os
import time
from pathlib import Path

import support
from commit_support import open_transaction, start_query_string

TIMEOUT_S = 10


def get_cpu_time_s(node):
    fields = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def run_deadlock(cluster, table_name, is_control):
    """Returns the violations of one deadlock between two transactions that each insert a spilled key of the other."""
    url = cluster.urls[0]
    support.connect(url).execute(f"CREATE TABLE {table_name} (id int PRIMARY KEY, note text)")
    [primary] = cluster.get_nodes(role="data", state="primary")
    first = open_transaction(url, f"INSERT INTO {table_name} SELECT id, '' FROM generate_series(100001, 110000) id")
    first.execute(f"SELECT count(*) FROM {table_name}")
    time.sleep(0.5)
    # The blocker pauses the second INSERT at key 5001, so that the first transaction waits for key 5000 before the cycle closes.
    blocker = open_transaction(url, f"INSERT INTO {table_name} VALUES (5001, '')")
    second = open_transaction(url, "SELECT 1")
    # A row of over 128 KiB seals the spill batch that holds key 5000.
    note_size = 1 if is_control else 140_000
    futures = [start_query_string(second, f"INSERT INTO {table_name} SELECT CASE id WHEN 5002 THEN 109000 ELSE id END, "
                                          f"repeat('x', CASE id WHEN 5001 THEN {note_size} ELSE 0 END) FROM generate_series(1, 5002) id", 0.5),
               start_query_string(first, f"INSERT INTO {table_name} VALUES (5000, '')", 1)]
    blocker.execute("ROLLBACK")
    done, pending = concurrent.futures.wait(futures, TIMEOUT_S)
    print(f"{table_name}: the statements got {[future.result().sqlstate for future in done]}")
    if not support.wait_until(lambda: not cluster.get_nodes(name=primary["name"], state="down"), TIMEOUT_S):
        initial_cpu_time_s = get_cpu_time_s(primary)
        time.sleep(2)
        return [f"{primary['name']} has not answered for {TIMEOUT_S} s, and used "
                f"{get_cpu_time_s(primary) - initial_cpu_time_s:.1f} s of CPU time in the next 2 s"]
    if pending:
        return [f"{len(pending)} of 2 deadlocked statements still wait after {TIMEOUT_S} s"]
    first.close()
    second.close()
    return []


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        for index in range(4):
            violations += run_deadlock(cluster, f"entries_{index}", is_control)
            if not support.wait_until(lambda: cluster.get_nodes(role="data", state="primary"), 10):
                return [*violations, "group 0 has no primary"]
    return violations


support.run_reproduction(reproduce)
