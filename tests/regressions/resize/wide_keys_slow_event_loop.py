"""During a resize, wide keys make every turn of a primary's event loop slow, until a large append causes an election.

Severity: needless failure
Trigger: rare use
Promise: O40
Expected: the CPU time of an idle turn does not depend on the size of a key.
Got: 16 ms and more per turn with keys of 16 MiB. A turn sends 128 KiB, so a row of 32 MiB exceeds kMaxTransferDuration, and its COMMIT gets 40001.
Cause: each tick of the GroupResizer copies the key range of every bulk load on a source, and the ImportCursor on a target.
The script measures CPU time, because the election depends on the machine's speed.
"""

import signal
import time
from pathlib import Path

import links_support
import resize_support
import support

# At this rate, the copy outlasts the script.
ROWS_PER_SECOND = 100
NARROW_ROW_COUNT = 40_000
SAMPLE_COUNT = 8
TURNS_PER_SAMPLE = 40
MAX_TURN_CPU_TIME_MS = 0.4


def get_loop_cpu_time_ms(node):
    thread, = (path for path in Path(f"/proc/{node['pid']}/task").glob("*/comm") if path.read_text() == "loop-0\n")
    return int(thread.with_name("schedstat").read_text().split()[0]) / 1e6


def sample_turn_cpu_time_ms(node):
    def get_turn_count():
        return links_support.get_metric(node, "node_turn_seconds_count")

    start_count, start_time_ms = get_turn_count(), get_loop_cpu_time_ms(node)
    if not support.wait_until(lambda: get_turn_count() >= start_count + TURNS_PER_SAMPLE):
        raise RuntimeError(f"{node['name']} has not run {TURNS_PER_SAMPLE} turns")
    return (get_loop_cpu_time_ms(node) - start_time_ms) / (get_turn_count() - start_count)


def check_turn_cpu_time(node):
    # Other work only raises a sample.
    time_ms = min(sample_turn_cpu_time_ms(node) for _ in range(SAMPLE_COUNT))
    message = f"a turn of {node['name']} takes {time_ms:.2f} ms of CPU time"
    print(message)
    return [] if time_ms <= MAX_TURN_CPU_TIME_MS else [f"{message}; expected at most {MAX_TURN_CPU_TIME_MS} ms"]


def create_tables(connection):
    """Returns an ID of group 1. The copy scans documents first."""
    connection.execute("CREATE TABLE documents (id int, name text, PRIMARY KEY (id, name))")
    connection.execute("CREATE TABLE accounts (id int PRIMARY KEY)")
    connection.execute(f"INSERT INTO accounts SELECT generate_series(1, {NARROW_ROW_COUNT})")
    with connection.cursor().copy("COPY accounts (id) TO STDOUT (SHARD 1)") as copy:
        return [int(row[0]) for row in copy.rows()][0]


def insert_documents(connection, moved_id, key_size, row_count):
    connection.execute(f"INSERT INTO documents SELECT {moved_id}, repeat('x', {key_size}) || n FROM generate_series(1, {row_count}) n")


def wait_for_exported_rows(source_nodes, row_count):
    deadline = time.monotonic() + 60
    while sum(links_support.get_metric(node, "data_exported_rows_total") for node in source_nodes) < row_count:
        if time.monotonic() > deadline:
            raise RuntimeError(f"group 1 has not exported {row_count} rows in 60 s")
        time.sleep(0.01)


def check_source_with_open_load(key_size):
    with support.start_cluster(group_count=2, coordinator_count=1, cache_size_mb=64) as cluster, support.connect(cluster.urls[0]) as connection:
        moved_id = create_tables(connection)
        connection.execute("BEGIN")
        insert_documents(connection, moved_id, key_size, row_count=2)
        with resize_support.run_in_background(cluster, "remove-group", "--max-rows-per-second", ROWS_PER_SECOND):
            wait_for_exported_rows(cluster.get_nodes(role="data", group=1), 1)
            violations = check_turn_cpu_time(*cluster.get_nodes(role="data", group=1, state="primary"))
        connection.close()
        return violations


def check_target_with_wide_cursor(key_size):
    with support.start_cluster(group_count=2, coordinator_count=1, port_offset=50, cache_size_mb=64) as cluster:
        with support.connect(cluster.urls[0]) as connection:
            insert_documents(connection, create_tables(connection), key_size, row_count=6)
        source_nodes = cluster.get_nodes(role="data", group=1)
        with resize_support.run_in_background(cluster, "remove-group", "--max-rows-per-second", ROWS_PER_SECOND):
            wait_for_exported_rows(source_nodes, 2)
            # The target has applied the first batch, and its cursor now stays at a wide key.
            for node in source_nodes:
                cluster.send_signal(node, signal.SIGSTOP)
            return check_turn_cpu_time(*cluster.get_nodes(role="data", group=0, state="primary"))


def reproduce(is_control):
    return check_source_with_open_load(100 if is_control else 4 << 20) + check_target_with_wide_cursor(100 if is_control else 4 << 20)


support.run_reproduction(reproduce)
