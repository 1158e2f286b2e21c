"""If an INSERT of a few thousand rows commits just before the switch, the moved buckets are down while their table is copied again.

Open: see the known issues in README.md.
Severity: hang
Trigger: rare fault
Promise: P5, O40; docs/operations.md: "The cluster serves while its buckets move", "The switch waits for a running bulk load"
Expected: statements wait for about --drain-ms.
Got: after remove-group's switch every statement waits for the rescan: 15 s here, and (rows + index entries) / --max-rows-per-second in general.
Cause: the last rows of a large INSERT stay in its SpillQueue until the prepare, so HasLargeUndecidedWrites() (datanode/group_resizer.cc:25) misses
the open transaction. Its spill, vote and commit then fit between the source's last report and the switch (manager/resize_driver.cc:109). The target
serves nothing until the load's key range, which spans the table and its indexes, has been scanned again under the rate limit (bucket_export.cc:49).
Two pauses of under 1 s widen that window. By reading, it is about 1 ms without a fault; 41 timed attempts missed it.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import resize_support
import support

ROW_COUNT = 300_000
ROWS_PER_SECOND = 10_000


def wait_for_drain(connection, executor):
    """Returns once a query waits because no transaction begins, or after 10 s if the switch waits for the open INSERT."""
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        future = executor.submit(connection.execute, "SELECT count(*) FROM items WHERE id = 1")
        try:
            future.result(timeout=0.15)
        except TimeoutError:
            return
        time.sleep(0.01)


def measure_longest_write(connection, process):
    longest_duration_s = 0
    deadline = time.monotonic() + 90
    while process.poll() is None and time.monotonic() < deadline:
        start_time = time.monotonic()
        connection.execute("UPDATE items SET price = price + 1 WHERE id = 1")
        longest_duration_s = max(longest_duration_s, time.monotonic() - start_time)
        time.sleep(0.05)
    return longest_duration_s


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, cache_size_mb=64) as cluster, ThreadPoolExecutor() as executor:
        reader, writer, loader = (support.connect(cluster.urls[0]) for _ in range(3))
        writer.execute("CREATE TABLE items (id int PRIMARY KEY, price int); CREATE INDEX ON items (price); CREATE TABLE filler (id int)")
        writer.execute(f"INSERT INTO items SELECT n, n FROM generate_series(1, {ROW_COUNT}) n")
        manager = cluster.get_nodes(role="manager", state="primary")[0]
        source = cluster.get_nodes(role="data", group=1, state="primary")[0]
        # This load delays the switch, so that the first copy can run at the default rate.
        loader.execute("BEGIN; INSERT INTO filler SELECT generate_series(1, 100000)")
        with resize_support.run_in_background(cluster, "remove-group"):
            resize_support.wait_for_progress(cluster, "group 1 waits for the end of a large transaction")
        # Each group gets about 5,000 rows and index entries, and spills those after the first 4,096.
        inserted_count = 1000 if is_control else 5000
        writer.execute(f"BEGIN; INSERT INTO items SELECT n, n FROM generate_series({ROW_COUNT + 1}, {ROW_COUNT + inserted_count}) n")
        with resize_support.run_in_background(cluster, "resize", "--groups", 1, "--max-rows-per-second", ROWS_PER_SECOND, "--drain-ms", 1000) as process:
            time.sleep(1)
            loader.execute("ROLLBACK")
            wait_for_drain(reader, executor)
            cluster.send_signal(manager, signal.SIGSTOP)
            time.sleep(0.02)
            commit = executor.submit(writer.execute, "COMMIT")
            time.sleep(0.1)
            cluster.send_signal(source, signal.SIGSTOP)
            cluster.send_signal(manager, signal.SIGCONT)
            support.wait_until(lambda: "switched" in resize_support.get_progress(cluster), timeout_s=1)
            cluster.send_signal(source, signal.SIGCONT)
            commit.result()
            outage_s = measure_longest_write(writer, process)
        print(f"the longest write took {outage_s:.1f} s")
        return [f"a write took {outage_s:.1f} s; expected at most 10 s"] if outage_s > 10 else []


support.run_reproduction(reproduce)
