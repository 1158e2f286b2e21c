"""After one CREATE INDEX on a table with 365 partitions, every coordinator blocks its first event loop again and again, also after a restart of the cluster.

Severity: hang
Trigger: plain use
Promise: D3 (a failed, canceled or orphaned build is removed); L14; P5
Expected: the index is built or its build is removed, and the other coordinator serves its sessions throughout.
Got: the statement does not return. The coordinator that has not run it is blocked for seconds at a time and takes gigabytes, without end.
  A restart of all nodes ends the client's statement, but the state returns within seconds, without any DDL.
Cause: DdlEditor::FinishBuild() (src/sql/ddl/ddl_editor.cc:281) is quadratic in the number of partitions, as in restore_of_many_partitions_stalls_coordinator.
  EndBuild() (src/sql/ddl/online_build.cc:114) runs it outside a computation, so it is neither preempted nor limited by query_memory_mb. Once it takes longer than
  the manager's session timeout, its own transaction and the builder are aborted. SessionServer::RemoveAbandonedBuildsPeriodically()
  (src/coordinator/session/session_server.cc:182) then repeats the same step on every coordinator, with 400 attempts in each round and no backoff, and none can commit.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import threading
import time

import stress_support
import support

PARTITION_COUNT = 365
COLUMN_COUNT = 60
OBSERVATION_DURATION_S = 30
MAX_LATENCY_S = 3

stress_support.RSS_LIMIT_MB = 8000


def find_stalls(url, phase):
    """Writes to an unrelated table, and returns a violation if any write or login takes over MAX_LATENCY_S."""
    stall_durations_s, connection = [], None
    deadline = time.monotonic() + OBSERVATION_DURATION_S
    while (start_time := time.monotonic()) < deadline:
        if connection is None or connection.closed:
            connection = support.connect(url, connect_timeout=60)
        stress_support.try_execute(connection, "UPDATE counters SET value = value + 1 WHERE id = 1")
        if (latency_s := time.monotonic() - start_time) > MAX_LATENCY_S:
            stall_durations_s.append(round(latency_s, 1))
        time.sleep(0.1)
    return [f"{phase}, writes to an unrelated table on the other coordinator took {stall_durations_s} s"] if stall_durations_s else []


def reproduce(is_control):
    with stress_support.start_single_loop_cluster(coordinator_count=2) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE counters (id int PRIMARY KEY, value bigint); INSERT INTO counters VALUES (1, 0)")
        connection.execute("CREATE TABLE entries (account bigint, day int, amount bigint, PRIMARY KEY (account, day)) PARTITION BY RANGE (day)")
        for day in range(PARTITION_COUNT):
            connection.execute(f"CREATE TABLE entries_{day} PARTITION OF entries FOR VALUES FROM ({day}) TO ({day + 1})")
        connection.execute("ALTER TABLE entries " + ", ".join(f"ADD attribute_{index} text" for index in range(COLUMN_COUNT)))
        # A statement within a transaction block does not use an online build.
        statement = "BEGIN; CREATE INDEX ON entries (amount); COMMIT" if is_control else "CREATE INDEX ON entries (amount)"
        builder_thread = threading.Thread(target=stress_support.try_execute, args=(connection, statement), daemon=True)
        builder_thread.start()
        violations = find_stalls(cluster.urls[1], "after CREATE INDEX")
        if builder_thread.is_alive():
            violations.append(f"CREATE INDEX on an empty table has not returned after {OBSERVATION_DURATION_S} s")
        violations += stress_support.find_oversized_nodes(cluster, 1000)
        cluster.watchdog.kill_nodes()
        time.sleep(1)
        cluster.run_command("up", check=False)
        for node in cluster.get_nodes():
            cluster.watchdog.add_process(node["name"], node["pid"])
        return violations + find_stalls(cluster.urls[1], "after a restart of all nodes")


support.run_reproduction(reproduce)
