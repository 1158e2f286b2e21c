"""A flipped bit in a log frame that the store already contains makes a starting member delete all later, intact frames; if it is the last copy, the group never serves again.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare fault
Promise: O14, O15, P1
Expected: when two members have lost their directories, the third holds the data (docs/operations.md, Failures). Nothing that it needs is damaged.
Got: "the log is damaged after index 0; repairing it from the peers", and the group does not serve.
Cause: src/replication/log_recovery.cc:50-52 ends the log at the first damage, also below durable_index, and lines 93 and 130-133 remove what follows before
any peer has supplied it. Obsolete frames stay in the first segment and in a recyclable one, and nothing reads them while the member runs.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import storage_support
import support

FIRST_FRAME_CHECKSUM_OFFSET = 128 + 8


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE entries (id bigserial PRIMARY KEY, note text)")
        row_count = 0
        while not storage_support.is_log_truncated(cluster, "data-0-0"):
            row_count += connection.execute("INSERT INTO entries (note) SELECT repeat('x', 1000) FROM generate_series(1, 20)").rowcount
            time.sleep(0.15)
        cluster.run_command("down")
        if not is_control:
            storage_support.flip_bit(min(storage_support.get_data_directory(cluster, "data-0-0").glob("log/*.segment")), FIRST_FRAME_CHECKSUM_OFFSET)
        for name in ["data-0-1", "data-0-2"]:
            storage_support.kill_node(cluster, name, empties_directory=True)
        storage_support.start_stopped_nodes(cluster)
        result = storage_support.run_with_retries(cluster.urls[0], "SELECT count(*) FROM entries", timeout_s=15)
        warnings = storage_support.find_log_lines(cluster, "data-0-0", "the log in")
        return [] if result == (row_count,) else [f"count(*) gives {result!r}; expected {row_count}. data-0-0 logged {warnings}"]


support.run_reproduction(reproduce)
