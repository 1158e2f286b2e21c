"""While a cross-shard UPDATE of over 256 KiB waits for a row lock on one group, the log of another group grows with every write.

Severity: promise
Trigger: plain use
Promise: L23, G6
Expected: with store_flush_mb = 1, the log stays within a few segments of 8 MiB, as it does beside a small UPDATE (the control).
Got: the log holds all 100 MiB that were written.
Cause: the statement stays prepared on the group whose row is free. GroupState (src/datanode/group_state.cc) copies only a prepare of
  one part into the store's progress record, and keeps the replay index below any larger one.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import storage_support
import support

WRITTEN_SIZE_MB = 100
MAX_LOG_SIZE_MB = 64


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, store_flush_mb=1) as cluster:
        url = cluster.urls[0]
        connection, holder = support.connect(url), support.connect(url, autocommit=False)
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, note text)")
        connection.execute("INSERT INTO accounts SELECT generate_series(1, 100)")
        free_id, written_id = storage_support.list_shard_ids(connection, "accounts", 0)[:2]
        locked_id = storage_support.list_shard_ids(connection, "accounts", 1)[0]
        holder.execute(f"SELECT FROM accounts WHERE id = {locked_id} FOR UPDATE")
        storage_support.start_statement(url, f"UPDATE accounts SET note = repeat('x', {100 if is_control else 2_000_000}) WHERE id + 0 IN ({free_id}, {locked_id})")
        if not support.wait_until(lambda: support.fetch_value(connection, "SELECT count(*) FROM snapshard_prepared_transactions")):
            raise RuntimeError("the waiting UPDATE has not prepared on group 0")
        for _ in range(WRITTEN_SIZE_MB):
            connection.execute(f"UPDATE accounts SET note = repeat('x', 1 << 20) WHERE id = {written_id}")
            time.sleep(0.05)
        if support.wait_until(lambda: storage_support.get_log_size(cluster, "data-0-0") >> 20 <= MAX_LOG_SIZE_MB, timeout_s=10):
            return []
        return [f"the log of data-0-0 has {storage_support.get_log_size(cluster, 'data-0-0') >> 20} MiB; expected at most {MAX_LOG_SIZE_MB}"]


support.run_reproduction(reproduce)
