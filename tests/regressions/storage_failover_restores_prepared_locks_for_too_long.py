"""If a primary is killed while prepared transactions hold millions of row locks, the group refuses all requests for longer than 10 s.

Open: see the known issues in README.md.
Severity: hang
Trigger: ordinary fault
Promise: P5
Expected: a write to an unrelated table succeeds within 10 s of the kill.
Got: 22 to 28 s with 14.4 million shared locks in 36 transactions, on a loaded machine. With 9.6 million it was 11 s, nearly all of it CPU time of the
new primary. The nodes need 3.5 GB.
Cause: src/datanode/primary.cc:74 accepts no link until src/datanode/transaction_table.cc:101-118 has restored every lock and lock marker of every
prepared transaction. Their total has no limit but query_memory_mb.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time

import storage_support
import support

TRANSACTION_COUNT = 36
ROW_COUNT = 400_000


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, query_memory_mb=8192) as cluster:
        peak_rss = storage_support.start_memory_watchdog(cluster)
        url = cluster.urls[0]
        connection, holder = support.connect(url), support.connect(url, autocommit=False)
        connection.execute("CREATE TABLE accounts (id bigint PRIMARY KEY, balance int)")
        connection.execute("INSERT INTO accounts SELECT generate_series(1, 200), 0")
        free_ids = storage_support.list_shard_ids(connection, "accounts", 0)
        locked_id = storage_support.list_shard_ids(connection, "accounts", 1)[0]
        connection.execute("CREATE TABLE entries (account_id bigint, day bigint, id int, PRIMARY KEY (account_id, day, id))")
        connection.execute(f"INSERT INTO entries SELECT {free_ids[0]}, 0, generate_series(1, {100 if is_control else ROW_COUNT})")
        holder.execute(f"SELECT FROM accounts WHERE id = {locked_id} FOR UPDATE")
        for free_id in free_ids[:TRANSACTION_COUNT]:  # Each stays prepared on group 0 while it waits on group 1.
            storage_support.start_statement(url, f"SELECT count(*) FROM (SELECT FROM entries FOR SHARE) locked; "
                                                 f"UPDATE accounts SET balance = 1 WHERE id + 0 IN ({free_id}, {locked_id})")
        primary = storage_support.get_node(cluster, "data-0-0")
        lock_count = TRANSACTION_COUNT * len(storage_support.list_shard_ids(connection, "entries", 0))
        if not support.wait_until(lambda: storage_support.get_metric(primary, "snapshard_data_retained_versions") >= lock_count, timeout_s=120):
            print("the transactions are not all prepared after 120 s")
        time.sleep(1)
        storage_support.kill_node(cluster, "data-0-0")
        duration_s, result = storage_support.measure_statement(url, f"UPDATE accounts SET balance = 2 WHERE id = {free_ids[-1]}", timeout_s=60)
        print(f"{lock_count} locks; outage of {duration_s:.1f} s; peak RSS {peak_rss[0] >> 20} MiB")
        return [f"with {lock_count} prepared locks, the first write gave {result!r} after {duration_s:.1f} s"] if duration_s > 10 else []


support.run_reproduction(reproduce)
