"""A transaction that was aborted while it waited for an advisory lock waits for two more lock timeouts.

Severity: long wait, minor (a regression of "Let blocked row waiters precede an advisory lock's retry")
Trigger: plain use
Promise: G25, C10
Expected: 55P03 after the lock_timeout of 3 s, or after 4 s as in 7fa759d, where the abort after 1 s restarts it.
Got: 55P03 after 7 s.
Cause: WaitForRowWaiters() (src/coordinator/transaction/transaction_locks.cc) ignores its timeout, and the next attempt starts a new one.
Repeats: 3 of 3 runs; control (no row waiter) 0 of 1; 7fa759d 0 of 1.
"""

import time

import support
from commit_support import open_transaction, start_query_string

UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = {}"
MAX_DURATION_S = 6


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0), (2, 0)")
        connection.execute("SET lock_timeout = '3s'")
        lock_holder = open_transaction(cluster.urls[1], "SELECT pg_advisory_xact_lock(1)")
        start_time = time.monotonic()
        future = start_query_string(connection, f"{UPDATE.format(1)}; SELECT pg_advisory_xact_lock(1)")
        row_waiter = open_transaction(cluster.urls[1], UPDATE.format(2 if is_control else 1))
        sqlstate = future.result().sqlstate
        duration_s = time.monotonic() - start_time
        lock_holder.close()
        row_waiter.close()
        return [] if sqlstate == "55P03" and duration_s < MAX_DURATION_S else [f"got {sqlstate} after {duration_s:.1f} s"]


support.run_reproduction(reproduce)
