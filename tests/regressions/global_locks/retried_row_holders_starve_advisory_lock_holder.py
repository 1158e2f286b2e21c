"""Retried transactions pass a row to each other for 20 s, while the holder of the advisory lock that they need waits for that row.

Severity: promise (livelock; 7fa759d has it too)
Trigger: plain use, with a row lock and an advisory lock taken in opposite orders
Promise: G29, G16
Expected: each deadlock victim is aborted after 1 s, the lock holder commits, and so do the retries, as with one victim (the control).
Got: nothing commits for 20 s, and then the victims get 40001.
Cause (from reading): TransactionLocks::Acquire() sets aborted_request_ only for a table lock. So the retry of an aborted advisory
  request does not wait for the row waiters that it has blocked. It keeps its age, and queues for the row ahead of the younger lock holder.
Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 1 of 1.
"""

import time

import support
from commit_support import open_transaction, start_query_string

LOCK = "SELECT pg_advisory_xact_lock(1)"
UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
VICTIM_COUNT = 8  # Their aborts take longer in total than kMaxTotalBackoff.
MAX_DURATION_S = 18


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        url = cluster.urls[0]
        connection = support.connect(url)
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)")
        row_holder = open_transaction(url, UPDATE)
        for _ in range(1 if is_control else VICTIM_COUNT):
            start_query_string(support.connect(url), f"BEGIN; {UPDATE}; {LOCK}; COMMIT")
        future = start_query_string(connection, f"BEGIN; {LOCK}; {UPDATE}; COMMIT")
        start_time = time.monotonic()
        row_holder.execute("ROLLBACK")
        sqlstate = future.result().sqlstate
        duration = time.monotonic() - start_time
        return [f"the lock holder finished with SQLSTATE {sqlstate} after {duration:.1f} s"] if sqlstate or duration > MAX_DURATION_S else []


support.run_reproduction(reproduce)
