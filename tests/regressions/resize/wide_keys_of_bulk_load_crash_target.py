"""A bulk load of wide keys that commits during the copy of remove-group crashes the members of the remaining group.

Severity: crash
Trigger: rare use
Promise: O40, L4
Expected: every row is moved, although the keys differ only in their last bytes.
Got: each primary of group 0 aborts with "payload.size() <= kMaxLogEntrySize".
Cause: the ImportCursor that is logged with a batch's rows has the first and the last key of the load, and the position of the scan.
"""

import links_support
import resize_support
import support

NARROW_ROW_COUNT = 2000
WIDE_ROW_COUNT = 3


def reproduce(is_control):
    key_size = 100 if is_control else (16 << 20) - 9  # The row has the key twice, and almost the maximum size.
    with support.start_cluster(group_count=2, coordinator_count=1, cache_size_mb=64) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY)")
        connection.execute("CREATE TABLE documents (id int, name text, PRIMARY KEY (id, name))")
        connection.execute(f"INSERT INTO accounts SELECT generate_series(1, {NARROW_ROW_COUNT})")
        with connection.cursor().copy("COPY accounts (id) TO STDOUT (SHARD 1)") as copy:
            moved_id = [int(row[0]) for row in copy.rows()][0]
        # The open load delays the switch, and commits behind the scan.
        connection.execute(f"BEGIN; INSERT INTO documents SELECT {moved_id}, repeat('x', {key_size}) || n FROM generate_series(1, {WIDE_ROW_COUNT}) n")
        with resize_support.run_in_background(cluster, "remove-group") as process:
            if not is_control:
                resize_support.wait_for_progress(cluster, "rows; group 1 waits for the end of a large transaction")
            connection.execute("COMMIT")
            support.wait_until(lambda: process.poll() is not None or cluster.get_nodes(group=0, role="data", pid=None), 90)
            if process.poll() != 0:
                return ["remove-group has not succeeded", *links_support.find_log_lines(cluster, "kMaxLogEntrySize")]
        counts = connection.execute("SELECT (SELECT count(*) FROM accounts), count(*) FROM documents").fetchone()
        return [] if counts == (NARROW_ROW_COUNT, WIDE_ROW_COUNT) else [f"the row counts are {counts}"]


support.run_reproduction(reproduce)
