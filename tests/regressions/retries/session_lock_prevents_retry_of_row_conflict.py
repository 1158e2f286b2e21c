"""A whole transaction that takes free session-level advisory locks and then has a conflict on a row gets 40001 without a retry.

Severity: needless failure
Trigger: plain use
Promise: G16, G17
Expected: the automatic retry commits, and each call has counted its lock once, also a lock that the session already held.
Got: 40001.
Cause: as in session_lock_prevents_automatic_retry.py. The control has no conflict.
"""

import support
from commit_support import open_transaction, start_query_string

UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"


def count_unlocks(connection, key):
    return sum(support.fetch_value(connection, f"SELECT pg_advisory_unlock({key})") for _ in range(5))


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        observer, client = (support.connect(cluster.urls[0]) for _ in range(2))
        observer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)")
        client.execute("SELECT pg_advisory_lock(1)")
        holder = open_transaction(cluster.urls[0], UPDATE)
        future = start_query_string(client, f"SELECT pg_advisory_lock(1), pg_advisory_lock(2), pg_try_advisory_lock(2); {UPDATE}")
        assert support.wait_until(lambda: support.fetch_value(observer, "SELECT count(*) FROM snapshard_lock_waits"))
        holder.execute("ROLLBACK" if is_control else "COMMIT")
        sqlstate = future.result(30).sqlstate
        outcome = (sqlstate, [count_unlocks(client, key) for key in (1, 2)], support.fetch_value(observer, "SELECT pg_try_advisory_lock(2)"))
    expected = (None, [2, 2], True)
    return [] if outcome == expected else [f"the SQLSTATE, the lock counts and the later try-lock are {outcome}; expected {expected}"]


support.run_reproduction(reproduce)
