"""remove-group crashes the members of a remaining group one after another if an index has a key close to the row limit.

Open: see the known issues in README.md.
Severity: crash
Trigger: rare use
Promise: O40, L4
Expected: every row that was accepted can be moved, and the remaining group keeps serving.
Got: each primary of group 0 aborts with "payload.size() <= kMaxLogEntrySize", until the group has no quorum. Restarted members abort again.
Cause: an ImportRecord has the rows and an ImportCursor, whose scan_range.begin repeats the last key (datanode/export_batch.cc:86).
ExportBatch bounds only the rows, so the target proposes an entry above 64 MiB (import_link.cc:10, replication/replicated_log.cc:251).
After a bulk load during the copy, next_scan_range adds two more keys, so by reading 16 MiB suffice.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import links_support
import operator_support
import resize_support
import support

NARROW_ROW_COUNT = 2000


def reproduce(is_control):
    key_size = 1_000_000 if is_control else (32 << 20) - 100
    with support.start_cluster(group_count=2, coordinator_count=1, cache_size_mb=64) as cluster:
        url = cluster.urls[0]
        with support.connect(url) as connection:
            connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text); CREATE INDEX ON documents (body)")
            connection.execute(f"INSERT INTO documents SELECT n, 'a' FROM generate_series(1, {NARROW_ROW_COUNT}) n")
            with connection.cursor().copy("COPY documents (id) TO STDOUT (SHARD 1)") as copy:
                moved_ids = [int(row[0]) for row in copy.rows()]
            connection.execute("UPDATE documents SET body = repeat('x', %s) WHERE id = %s", (key_size, moved_ids[0]))
        # The verification waits until the row is in the store.
        cluster.run_command("verify")
        with resize_support.run_in_background(cluster, "remove-group") as process:
            support.wait_until(lambda: process.poll() is not None or len(cluster.get_nodes(role="data", group=0, pid=None)) >= 2, 40)
            violations = [] if process.poll() == 0 else [f"remove-group has not succeeded: {resize_support.get_progress(cluster)}"]
        violations += [f"{node['name']} has exited" for node in cluster.get_nodes(pid=None)]
        violations += links_support.find_log_lines(cluster, "kMaxLogEntrySize")
        outcome = operator_support.fetch_outcome(url, "SET statement_timeout = '10s'; SELECT count(*) FROM documents")
        if outcome != [(NARROW_ROW_COUNT,)]:
            violations.append(f"the count is {outcome}; expected {NARROW_ROW_COUNT}")
        return violations


support.run_reproduction(reproduce)
