"""An index that is built online on a replicated table lacks a row on every group but the first, so queries there miss that row.

Severity: wrong
Trigger: plain use
Promise: D2. docs/verification.md: every row has its entry, and the copies of a replicated table agree.
Expected: after CREATE INDEX beside an UPDATE that does not commit, `cluster verify` passes and every lookup finds the row.
Got: the entry is missing on group 1.
Cause: a pass reports the locked entries that it skips as its affected row count. For RouteKind::kEveryReplica, only the count of group 0
is used (IsResultUsed() in src/sql/executor/remote_call.h), so no further pass follows a skip on another group.
The proxy only makes the pass reach group 1 after the writer.
"""

import time

import support
from commit_support import run_query_string, start_query_string
from record_support import start_proxied_cluster

ORDER_COUNT = 40
DELAYED_FLOWS = {"sender": "coordinator-0", "receiver": "data-1", "service": "data"}


def reproduce(is_control):
    with start_proxied_cluster(event_loop_count=1) as (cluster, proxy):
        builder, writer = (support.connect(url) for url in cluster.urls)
        builder.execute("CREATE TABLE products (id int PRIMARY KEY, code int) DISTRIBUTE BY REPLICATION")
        builder.execute("INSERT INTO products SELECT id, id FROM generate_series(1, 2000) id")
        builder.execute("CREATE TABLE orders (id int PRIMARY KEY, code int)")
        builder.execute(f"INSERT INTO orders SELECT id, 7 FROM generate_series(1, {ORDER_COUNT}) id")
        proxy.hold_flows(**DELAYED_FLOWS)
        build = start_query_string(builder, "CREATE INDEX products_code ON products (code)", delay_s=0.5)
        writer.execute("BEGIN")
        update = start_query_string(writer, "SELECT 1" if is_control else "UPDATE products SET code = -7 WHERE id = 7")
        proxy.release_flows(**DELAYED_FLOWS)
        print("UPDATE:", update.result(60).sqlstate)
        time.sleep(0.5)
        run_query_string(writer, "ROLLBACK")
        assert build.result(60).sqlstate is None

        query = "SELECT count(*) FROM orders JOIN products USING (code) WHERE orders.id = {}"
        row_count = sum(support.fetch_value(writer, query.format(order_id)) for order_id in range(1, ORDER_COUNT + 1))
        violations = [] if row_count == ORDER_COUNT else [f"the joins returned {row_count} rows, expected {ORDER_COUNT}"]
        verification = cluster.run_command("verify", check=False)
        if verification.returncode != 0:
            violations.append(f"cluster verify: {verification.stdout.strip()}")
        return violations


support.run_reproduction(reproduce)
