"""While a new group is down during its copy, the failover of a source stops writes for over 10 s.

Open: see the known issues in README.md.
Severity: hang
Trigger: rare fault
Promise: P5, G6
Expected: writes resume within 10 s of the primary's kill, as they do in under 1 s if the new group runs.
Got: after 240 MiB of small commits, which is below the documented 256 MiB, they resume after 15 to 20 s.
Cause: the export's hold (datanode/group_resizer.cc:93, AdvanceHold) stops write-back, so all commits since the target's last reply stay in
GroupState::committed_. A new primary accepts no link (primary.cc:80) until TransactionTable::RestoreSlice() has inserted them into the overlay, and it
defers only transactions above 8 KiB (transaction_table.cc:142). The hold is bounded in bytes, which admits 10 million versions.
The same backlog grows without any fault while a copy waits for a REINDEX, because BucketExport::Run() sends no commits after a failed AddSlice()
(bucket_export.cc:72). At 256 MiB one write-back job takes all of it: each member grows by 1 GB, and the source's throughput falls to a sixth for 40 s.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import resize_support
import support

CLIENT_COUNT = 8
ROWS_PER_CLIENT = 25_000
ROWS_PER_TRANSACTION = 40
TRANSACTIONS_PER_CLIENT = 6_200
UPDATE = "UPDATE items SET price = price * 48271::bigint %% 2147483647, stock = stock * 16807::bigint %% 2147483647 WHERE id BETWEEN %s AND %s"


def run_updates(url, client_index):
    generator = random.Random(client_index)
    with support.connect(url) as connection:
        for _ in range(TRANSACTIONS_PER_CLIENT):
            first_id = client_index * ROWS_PER_CLIENT + generator.randrange(1, ROWS_PER_CLIENT - ROWS_PER_TRANSACTION)
            connection.execute(UPDATE, (first_id, first_id + ROWS_PER_TRANSACTION - 1))


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, cache_size_mb=64) as cluster, support.connect(cluster.urls[0]) as connection:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY, price int, stock int); CREATE INDEX ON items (price); CREATE INDEX ON items (stock)")
        connection.execute(f"INSERT INTO items SELECT n, n, n FROM generate_series(1, {CLIENT_COUNT * ROWS_PER_CLIENT}) n")
        with resize_support.run_in_background(cluster, "add-group", "--max-rows-per-second", 100):
            resize_support.wait_for_copied_rows(cluster)
        if not is_control:
            for node in cluster.get_nodes(role="data", group=1):
                cluster.send_signal(node, signal.SIGKILL)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            list(executor.map(run_updates, [cluster.urls[0]] * CLIENT_COUNT, range(CLIENT_COUNT)))
        cluster.send_signal(cluster.get_nodes(role="data", group=0, state="primary")[0], signal.SIGKILL)
        start_time = time.monotonic()
        try:
            connection.execute("UPDATE items SET price = 1 WHERE id = 1")
        except support.psycopg.errors.CannotConnectNow as error:
            return [f"the first write after the primary's kill failed: {error}"]
        outage_s = time.monotonic() - start_time
        print(f"writes resumed after {outage_s:.1f} s")
        return [f"writes resumed after {outage_s:.1f} s; expected at most 10 s"] if outage_s > 10 else []


support.run_reproduction(reproduce)
