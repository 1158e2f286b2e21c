"""The retry of a transaction that locks one table waits 5 s if DDL on an unrelated table waits for an idle writer.

Severity: delay (regression)
Trigger: plain use
Promise: G16, G29
Expected: as on 45c4b11, two transactions that update one row and then lock its table both finish within about 3 s.
Got: the aborted one takes over 6 s, although the other has committed after 1.2 s and nothing locks its table.
Cause: ImplicitLocks::HasCompetingLock() (src/coordinator/transaction/implicit_locks.cc, aea2cc9) counts every table lock of the cluster
that is not granted yet, so WaitForBlockingTableLocks() waits for all of kMaxTotalBackoff.
Repeats: 3 of 3 runs; control 0 of 1; 45c4b11 0 of 2.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import storage_support
import support

# The sleep exceeds the longest backoff, so the first retry always precedes the other transaction's request.
TRANSACTION = "BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1; SELECT pg_sleep(0.6); LOCK TABLE accounts IN EXCLUSIVE MODE; COMMIT"


def measure_transaction(url):
    with support.connect(url) as connection:
        start_time = time.monotonic()
        connection.execute(TRANSACTION)
        return round(time.monotonic() - start_time, 1)


def reproduce(is_control):
    with support.start_cluster(event_loop_count=1) as cluster, ThreadPoolExecutor(2) as pool:
        writer = support.connect(cluster.urls[0])
        writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0); CREATE TABLE notes (id int)")
        writer.execute("BEGIN")
        writer.execute("INSERT INTO notes VALUES (1)")
        if not is_control:
            storage_support.start_statement(cluster.urls[1], "ALTER TABLE notes ADD body text")
        time.sleep(0.3)
        durations_s = [max(pool.map(measure_transaction, cluster.urls)) for _ in range(3)]
        message = f"the slower transaction of each pair took {durations_s} s"
        print(message)
        return [message] if sorted(durations_s)[1] > 5 else []


support.run_reproduction(reproduce)
