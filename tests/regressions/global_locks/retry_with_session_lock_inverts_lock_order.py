"""Two sessions that take a transaction-level and then a session-level advisory lock in the same order deadlock when one of them is retried.

Severity: needless failure (a regression of "Retry a transaction that has taken a session-level advisory lock")
Trigger: plain use
Promise: G16, G29; docs/locks.md: the automatic retry of a transaction keeps its advisory locks
Expected: the retry keeps both locks or neither, and the waiter gets both.
Got: the waiter gets the first lock during the retry, and 40P01 for the second.
Cause: TransactionLocks::UndoSessionLocks() keeps the session-level lock and sends a new request to reserve the transaction-level one. No barrier follows, unlike in
  ReserveLocksThatPrecedeRows(), so the manager can apply the attempt's abort first. The reservation then waits for the first lock while its session holds the second.
Control: the holder of the row rolls back, so there is no retry.
"""

import support
from commit_support import open_transaction, start_query_string

UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
LOCK_BOTH = "SELECT pg_advisory_xact_lock(1); SELECT pg_advisory_lock(2)"
ROUND_COUNT = 5


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1) as cluster:
        observer = support.connect(cluster.urls[0])
        observer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)")
        for _ in range(ROUND_COUNT):
            with open_transaction(cluster.urls[0], UPDATE) as holder, support.connect(cluster.urls[0]) as client, support.connect(cluster.urls[1]) as waiter:
                client_result = start_query_string(client, f"{LOCK_BOTH}; {UPDATE}", 0)
                assert support.wait_until(lambda: support.fetch_value(observer, "SELECT count(*) FROM snapshard_lock_waits"))
                waiter.execute("BEGIN")
                waiter_result = start_query_string(waiter, LOCK_BOTH, 0)
                assert support.wait_until(lambda: support.fetch_value(observer, "SELECT count(*) FROM pg_locks WHERE NOT granted"))
                holder.execute("ROLLBACK" if is_control else "COMMIT")
                assert support.wait_until(lambda: client_result.done() or waiter_result.done())
                sqlstates = {}
                pending = [("client", client, client_result), ("waiter", waiter, waiter_result)]
                for name, connection, result in sorted(pending, key=lambda entry: not entry[2].done()):
                    sqlstates[name] = result.result(30).sqlstate
                    connection.execute("ROLLBACK; SELECT pg_advisory_unlock_all()")
                if "40P01" in sqlstates.values():
                    violations.append(f"the SQLSTATEs are {sqlstates}; expected no deadlock")
    return violations


support.run_reproduction(reproduce)
