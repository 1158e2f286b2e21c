"""Two transactions that lock a row and then take a session-level advisory lock deadlock if the first one's commit is rejected and retried.

Severity: needless failure (a regression of "Retry a transaction that has taken a session-level advisory lock")
Trigger: plain use
Promise: G16, G29
Expected: the retry's reservation of the advisory lock ends, as after a conflict of a statement, and the READ COMMITTED waiter gets both locks.
Got: the waiter gets the row, and after 1 s "40001 ... possible deadlock" for the advisory lock.
Cause: the rejected commit has called TransactionLocks::ReleaseAll(), which resets explicit_ and with it has_lock_after_rows. UndoSessionLocks() then reserves
  the lock without a timeout, and the retry waits for the row while it holds the later lock.
Control: no transaction writes the row that the first one has read, so it commits at once.
"""

import support
from commit_support import start_query_string

LOCK_BOTH = "UPDATE accounts SET balance = balance + 1 WHERE id = 1; SELECT pg_advisory_lock(1)"
BEGIN = "BEGIN ISOLATION LEVEL SERIALIZABLE"


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        observer, client, waiter = (support.connect(url) for url in (*cluster.urls, cluster.urls[0]))
        observer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0), (2, 0)")
        client_result = start_query_string(client, f"{BEGIN}; SELECT * FROM accounts WHERE id = 2; {LOCK_BOTH}; SELECT pg_sleep(3); COMMIT", 0)
        assert support.wait_until(lambda: support.fetch_value(observer, "SELECT count(*) FROM pg_locks WHERE objid = 1 AND granted"))
        waiter_result = start_query_string(waiter, f"BEGIN ISOLATION LEVEL READ COMMITTED; {LOCK_BOTH}", 0)
        assert support.wait_until(lambda: support.fetch_value(observer, "SELECT count(*) FROM snapshard_lock_waits"))
        if not is_control:
            observer.execute(f"{BEGIN}; UPDATE accounts SET balance = 1 WHERE id = 2; COMMIT")
        assert support.wait_until(lambda: client_result.done() or waiter_result.done())
        if client_result.done():
            client.execute("SELECT pg_advisory_unlock_all()")
        response = waiter_result.result(30)
    return [] if response.sqlstate is None else [f"the waiter got {response.sqlstate}: {response.message}"]


support.run_reproduction(reproduce)
