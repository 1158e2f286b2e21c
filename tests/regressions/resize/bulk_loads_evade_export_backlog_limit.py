"""While a new group is down during its copy, bulk loads make the sources' logs and dropped tables grow without limit.

Severity: promise
Trigger: rare fault
Promise: docs/operations.md, Add or remove groups: "If a new group is down or slow while 256 MiB of commits accumulate on a source, that copy starts again"
Expected: about 10 s after 300 MiB of commits, the source gives up its hold, and then truncates its log and removes the truncated tables.
Got: each member of the source keeps all of that log, and every truncated table. Both grow until the resize is canceled or the disks are full.
Cause: GroupResizer::AdvanceHold() (datanode/group_resizer.cc) measures the backlog with GroupState::ComputeCommitSizeAfter(), which omits
spilled rows. The first held commit pins the replay index, and each load's buffered rows block the removal of its storage in ProposeCleanup().
Repeats: 3 of 3 runs; control 0 of 2.
"""

import signal

import resize_support
import support

LOAD_COUNT = 4
LOAD_ROW_COUNT = 20_000
ROW_SIZE = 4000
MAX_BACKLOG_MIB = 256
TIMEOUT_S = 35  # The backlog's timeout of 10 s, and the 20 s between two flush requests.


def get_size_mib(directory):
    size = 0
    for path in directory.rglob("*"):
        try:
            size += path.stat().st_size
        except FileNotFoundError:
            pass
    return size >> 20


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1, store_flush_mb=8, cache_size_mb=16) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); CREATE TABLE staging (id int PRIMARY KEY, payload text)")
        connection.execute("INSERT INTO accounts SELECT id, 0 FROM generate_series(1, 20000) AS id")
        with resize_support.run_in_background(cluster, "add-group", "--max-rows-per-second", 100):
            resize_support.wait_for_copied_rows(cluster)
        if not is_control:
            for node in cluster.get_nodes(group=1):
                cluster.send_signal(node, signal.SIGKILL)
        connection.execute("UPDATE accounts SET balance = 1 WHERE id = 1")
        for _ in range(LOAD_COUNT):
            connection.execute(f"INSERT INTO staging SELECT id, repeat('x', {ROW_SIZE}) FROM generate_series(1, {LOAD_ROW_COUNT}) AS id")
            connection.execute("TRUNCATE staging")

        directory = cluster.directory / "data" / "data-0-0"
        if support.wait_until(lambda: get_size_mib(directory / "log") < MAX_BACKLOG_MIB, TIMEOUT_S):
            return []
        return [f"{TIMEOUT_S} s after the loads, data-0-0 has {get_size_mib(directory / 'log')} MiB of log, and "
                f"{get_size_mib(directory / 'store')} MiB of store for 20,000 small rows"]


support.run_reproduction(reproduce)
