"""A whole transaction that runs a query, waits for a session-level advisory lock, and then reads, gets 40001 without a retry.

Severity: needless failure
Trigger: plain use
Promise: G16, G17 (the exceptions in docs/clients.md do not include session-level locks)
Expected: the automatic retry commits, as it does with a transaction-level lock (the control).
Got: 40001 as soon as the lock is granted.
Cause: AcquireSessionLock() (src/coordinator/session/statement/lock_statements.cc) calls PreventRetry(), because a retry would count
  the lock twice. The later read then finds that the snapshot misses the previous holder.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import support
from commit_support import open_transaction, run_query_string, start_query_string

QUERY = "SELECT sum(amount) FROM entries"


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection, client = (support.connect(cluster.urls[0]) for _ in range(2))
        connection.execute("CREATE TABLE entries (amount int)")
        holder = open_transaction(cluster.urls[0], "SELECT pg_advisory_xact_lock(1); INSERT INTO entries VALUES (1)")
        function_name = "pg_advisory_xact_lock" if is_control else "pg_advisory_lock"
        future = start_query_string(client, f"BEGIN; {QUERY}; SELECT {function_name}(1); {QUERY}; COMMIT")
        support.wait_until(lambda: support.fetch_value(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted"), 10)
        run_query_string(holder, "COMMIT")
        response = future.result()
        return [f"the transaction failed with {response.sqlstate}: {response.message}"] if response.sqlstate else []


support.run_reproduction(reproduce)
