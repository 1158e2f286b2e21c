"""A read after LOCK TABLE misses the commit of the previous holder, if that one locked the empty table with TRUNCATE.

Severity: wrong answer (a regression of "Only lock an empty table without indexes in TRUNCATE")
Trigger: plain use
Promise: G28
Expected: the read sees the holder's row or gets 40001, as on 7fa759d and if the truncated table has a row (the control).
Got: LOCK TABLE waits for the holder, the read misses its row, and both transactions record the same batch.
Cause: TransactionLocks::RecordChanges() recognizes DDL as a previous holder by the table's definition version, because LockTables()
  does not set protects_all_reads. After IsRedundantTruncate() (src/sql/ddl/ddl.cc) there is no new definition, no recorded release
  and no use of the table.
Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 0 of 1.
"""

import support
from commit_support import open_transaction, run_query_string, start_query_string

RECORD_BATCH = "INSERT INTO closed_batches SELECT 1 WHERE NOT EXISTS (SELECT FROM closed_batches WHERE batch_id = 1)"


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE staging (id int); CREATE TABLE closed_batches (batch_id int)")
        if is_control:
            connection.execute("INSERT INTO staging VALUES (1)")
        holder = open_transaction(cluster.urls[0], f"TRUNCATE staging; {RECORD_BATCH}")
        waiter = open_transaction(cluster.urls[0], "SELECT count(*) FROM staging")
        future = start_query_string(waiter, "LOCK TABLE staging")
        assert support.wait_until(lambda: support.fetch_value(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted"))
        holder.execute("COMMIT")
        sqlstate = future.result().sqlstate or run_query_string(waiter, RECORD_BATCH).sqlstate
        assert sqlstate in (None, "40001"), sqlstate
        run_query_string(waiter, "COMMIT")
        row_count = support.fetch_value(connection, "SELECT count(*) FROM closed_batches")
        return [] if row_count == 1 else [f"expected 1 row in closed_batches, got {row_count}"]


support.run_reproduction(reproduce)
