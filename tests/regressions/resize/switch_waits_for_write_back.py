"""If remove-group switches right after a large UPDATE, the remaining group serves nothing until it has written that commit back.

Severity: hang
Trigger: plain use
Promise: P5, O40, O41; docs/operations.md: "The cluster serves while its buckets move"
Expected: without any fault, other statements wait for about --drain-ms (50), as they do not wait for the write-back without a resize.
Got: after an UPDATE of 2 million rows of that group beside a report, every statement waits for 12 to 23 s, also on rows that never move.
Cause: the switch waits for the large transaction's decision (datanode/group_resizer.cc:140), and so follows it at once. A target's report
ignores its write-back queue, and a source counts as ready before its batch is answered (bucket_export.cc:75). CanServeMap() then requires the last
ImportRecord to be stored (group_state.cc:271, 315), and that edit queues behind the write-back job of the whole commit.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import resize_support
import support

ROW_COUNT = 2_000_000


def find_tenant_of_first_group(connection):
    with connection.cursor().copy("COPY tenants (id) TO STDOUT (SHARD 0)") as copy:
        return [int(row[0]) for row in copy.rows()][0]


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, cache_size_mb=64, query_memory_mb=8000) as cluster:
        client, writer, report = (support.connect(cluster.urls[0]) for _ in range(3))
        writer.execute("CREATE TABLE tenants (id int PRIMARY KEY, balance int); INSERT INTO tenants SELECT generate_series(1, 100000), 0")
        writer.execute("CREATE TABLE items (tenant_id int, id int, price int, stock int, PRIMARY KEY (tenant_id, id))")
        writer.execute("CREATE INDEX ON items (price); CREATE INDEX ON items (stock)")
        tenant_id = find_tenant_of_first_group(writer)
        writer.execute(f"INSERT INTO items SELECT {tenant_id}, n, n, n FROM generate_series(1, {ROW_COUNT}) n")
        report.execute("BEGIN READ ONLY; SELECT count(*) FROM tenants")
        writer.execute("BEGIN; UPDATE items SET price = price * 48271::bigint % 2147483647, stock = stock * 16807::bigint % 2147483647")
        with resize_support.run_in_background(cluster, "resize" if is_control else "remove-group"):
            if not is_control:
                support.wait_until(lambda: resize_support.get_progress(cluster).endswith("group 0 waits for the end of a large transaction"))
            writer.execute("COMMIT")
            outage_s = 0
            deadline = time.monotonic() + 15
            while time.monotonic() < deadline:
                if "copied" in resize_support.get_progress(cluster):  # The switch may wait for the write-back.
                    deadline = max(deadline, time.monotonic() + 3)
                start_time = time.monotonic()
                client.execute("UPDATE tenants SET balance = balance + 1 WHERE id = %s", (tenant_id,))
                outage_s = max(outage_s, time.monotonic() - start_time)
                time.sleep(0.05)
        print(f"the longest write took {outage_s:.1f} s")
        return [f"a write took {outage_s:.1f} s; expected at most 5 s"] if outage_s > 5 else []


support.run_reproduction(reproduce)
