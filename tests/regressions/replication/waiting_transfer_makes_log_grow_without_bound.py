"""While one cross-shard UPDATE waits for a row lock on one group, the log of another group is never truncated, and grows with every write.

Severity: promise
Trigger: plain use
Promise: L23, G6
Expected: with all members current, the log stays near store_flush_mb (64 MiB, "about what it replays at a start"), and below the 512 MiB of a lagging member.
Got: after 700 MiB of updates of one row, the log has 809 MiB and does not shrink.
Cause: the statement prepares on each group with its last request, so it stays prepared on the group whose row is free for as long as it waits on the other.
src/datanode/group_state.cc:268-271 keeps the durable index below the oldest prepare, and src/replication/replicated_log.cc:367 never truncates above it.
From the code, a restart would also hold that whole log in memory (src/replication/log_recovery.cc:72).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import storage_support
import support

WRITTEN_SIZE_MB = 700
MAX_LOG_SIZE_MB = 512


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        storage_support.start_memory_watchdog(cluster)
        url = cluster.urls[0]
        connection, holder = support.connect(url), support.connect(url, autocommit=False)
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text)")
        connection.execute("INSERT INTO accounts SELECT generate_series(1, 100), 0")
        free_id, written_id = storage_support.list_shard_ids(connection, "accounts", 0)[:2]
        locked_id = storage_support.list_shard_ids(connection, "accounts", 1)[0]
        holder.execute(f"SELECT FROM accounts WHERE id = {locked_id} FOR UPDATE")
        if not is_control:
            storage_support.start_statement(url, f"UPDATE accounts SET balance = balance + 1 WHERE id + 0 IN ({free_id}, {locked_id})")
        time.sleep(1)
        for _ in range(WRITTEN_SIZE_MB):
            connection.execute(f"UPDATE accounts SET note = repeat('x', 1 << 20) WHERE id = {written_id}")
            time.sleep(0.02)

        def get_log_size_mb():
            return storage_support.get_log_size(cluster, "data-0-0") >> 20

        support.wait_until(lambda: get_log_size_mb() <= MAX_LOG_SIZE_MB, timeout_s=30)
        prepared_transactions = connection.execute("SELECT * FROM snapshard_prepared_transactions").fetchall()
        print(f"the log has {get_log_size_mb()} MiB; prepared: {prepared_transactions}")
        if get_log_size_mb() <= MAX_LOG_SIZE_MB:
            return []
        return [f"30 s after {WRITTEN_SIZE_MB} updates of one row of 1 MiB, the log of data-0-0 has {get_log_size_mb()} MiB; expected at most {MAX_LOG_SIZE_MB}"]


support.run_reproduction(reproduce)
