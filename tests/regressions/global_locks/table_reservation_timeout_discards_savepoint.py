"""The lock_timeout of a LOCK TABLE inside a savepoint fails the query before that savepoint, so ROLLBACK TO gives 3B001.

Severity: needless failure (a regression of "Keep a retry's reservations for exactly as long as it needs them")
Trigger: plain use
Promise: C16 (a timeout keeps the savepoints), G16
Expected: LOCK TABLE fails with 55P03 and ROLLBACK TO succeeds, as on 7fa759d and after only one failed attempt (the control).
Got: the first SELECT, which has no lock_timeout and takes no lock, fails with 55P03. The savepoint does not exist.
Cause: after two failed attempts, DistributedTransaction::Retry() waits in AcquirePendingReservations() with the lock_timeout of
  LOCK TABLE, and returns its error to the first statement that needs a snapshot.
Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 0 of 1.
"""

import support
from commit_support import open_transaction, run_query_string, start_query_string

QUERY = "SELECT count(*) FROM entries"
TRANSACTION = f"BEGIN; {QUERY}; SAVEPOINT before_lock; SET LOCAL lock_timeout = '3s'; LOCK TABLE entries; {QUERY}; COMMIT"


def wait_for_waiters(connection, waiter_count):
    assert support.wait_until(lambda: support.fetch_value(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted") == waiter_count)


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection, client, next_holder = (support.connect(cluster.urls[0]) for _ in range(3))
        connection.execute("CREATE TABLE entries (amount int)")
        holder = open_transaction(cluster.urls[0], "LOCK TABLE entries")
        future = start_query_string(client, TRANSACTION)
        for _ in range(1 if is_control else 2):
            wait_for_waiters(connection, 1)
            lock_future = start_query_string(next_holder, "BEGIN; LOCK TABLE entries")
            wait_for_waiters(connection, 2)
            holder.execute("COMMIT")
            assert lock_future.result().sqlstate is None
            holder, next_holder = next_holder, holder
        response = future.result(timeout=5.9)  # Below twice the lock_timeout.
        assert response.sqlstate == "55P03", response
        sqlstate = run_query_string(client, "ROLLBACK TO before_lock").sqlstate
        return [f"55P03 followed the command tags {response.command_tags}, and ROLLBACK TO gave {sqlstate}"] if sqlstate else []


support.run_reproduction(reproduce)
