"""A whole transaction that writes, and then takes an advisory lock on a key from a table, never gets a busy lock.

Severity: promise
Trigger: plain use
Promise: G28, G16 (docs/locks.md: in a transaction that arrived whole, it is retried without losing its turn)
Expected: it commits after one turn of each other client, as on 45c4b11 and without the INSERT (the control).
Got: 40001 after 20 s, although it is granted the lock in every attempt.
Cause: a grant that follows any wait fails the statement, and TransactionLocks::ReserveLocks()
  (src/coordinator/transaction/transaction_locks.cc) keeps the lock for the retry only if the
  attempt has no participant and no table lock. So each attempt queues, waits and fails again.
Repeats: 2 of 2 runs; control 0 of 1; 45c4b11 0 of 1.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import support
from commit_support import run_query_string


def run_lock_loop(url, stop_event):
    connection = support.connect(url)
    while not stop_event.is_set():
        connection.execute("BEGIN; SELECT pg_advisory_xact_lock(1); SELECT pg_sleep(0.05); COMMIT")


def reproduce(is_control):
    with support.start_cluster() as cluster, ThreadPoolExecutor() as pool:
        client = support.connect(cluster.urls[0])
        client.execute("""CREATE TABLE accounts (id int PRIMARY KEY, name text);
            CREATE TABLE requests (id int); INSERT INTO accounts VALUES (1, 'shop')""")
        stop_event = threading.Event()
        for url in cluster.urls:
            pool.submit(run_lock_loop, url, stop_event)
        time.sleep(0.5)
        start_time = time.monotonic()
        first_statement = "SELECT 1" if is_control else "INSERT INTO requests VALUES (1)"
        response = run_query_string(
            client, f"BEGIN; {first_statement}; SELECT pg_advisory_xact_lock(id) FROM accounts WHERE name = 'shop'; COMMIT")
        stop_event.set()
        return [f"{response.sqlstate} after {time.monotonic() - start_time:.0f} s"] if response.sqlstate else []


support.run_reproduction(reproduce)
