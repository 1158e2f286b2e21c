"""A batch upsert that fits into query memory fails with 53200 if unrelated DDL commits while it waits for one row.

Severity: needless failure (clients do not retry 53200); a regression since 0dd6aaf
Trigger: plain use (an upsert near the maximum size, one concurrent UPDATE, and any DDL)
Promise: G16, L12. docs/clients.md states the doubled memory only for a statement that scans changing rows.
Expected: the upsert commits, as it does without the DDL, and in 0dd6aaf.
Got: 53200, "The transaction needs more than half of what the node's other transactions leave of query_memory_mb".
Cause: since 50574530, an attempt reserves its rows after any DDL. TransactionTable::AbortAndReserve()
(src/datanode/transaction_table.cc) keeps the whole LocalTransaction, with its discarded write buffer and its memory_charge.
Repeats: 3 of 3 runs; control 0 of 2. The control has no DDL.
"""

import concurrent.futures
import time

import support

UPSERT_STATEMENT = "INSERT INTO accounts SELECT g, 1 FROM generate_series(1, 70000) g ON CONFLICT (id) DO UPDATE SET balance = 1"


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1, query_memory_mb=64) as cluster:
        batch, holder, administrator = [support.connect(cluster.urls[0]) for _ in range(3)]
        batch.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        batch.execute(UPSERT_STATEMENT)
        holder.execute("BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1")
        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(batch.execute, UPSERT_STATEMENT)
            time.sleep(1)
            if not is_control:
                administrator.execute("CREATE TABLE unrelated (id int)")
            holder.execute("COMMIT")
            error = future.exception()
        return [f"the upsert failed with {error.sqlstate}: {error.diag.message_detail}"] if error else []


support.run_reproduction(reproduce)
