"""A whole transaction that runs a query, takes a busy table lock, and then reads, never commits.

Severity: promise (starvation)
Trigger: plain use
Promise: G16, G28
Expected: the automatic retry commits, as it does with a transaction-level advisory lock, or without the first query (the control).
Got: 40001 after 20 s.
Cause: a retry keeps transaction-level advisory locks, but no table locks (src/coordinator/transaction/transaction_locks.cc). Each
  attempt takes its snapshot before it queues again, and so misses the previous holder's commit.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import threading
import time

import support
from commit_support import run_query_string

COMPETITOR_COUNT = 3
PAYMENT = "LOCK TABLE entries IN EXCLUSIVE MODE; SELECT sum(amount) FROM entries; INSERT INTO entries VALUES (1)"


def run_competitor(connection, stop_event):
    while not stop_event.is_set():
        if run_query_string(connection, f"BEGIN; {PAYMENT}; SELECT pg_sleep(0.2); COMMIT").sqlstate:
            run_query_string(connection, "ROLLBACK")


def reproduce(is_control):
    with support.start_cluster() as cluster:
        client = support.connect(cluster.urls[0])
        client.execute("""CREATE TABLE accounts (id int PRIMARY KEY, name text);
            CREATE TABLE entries (amount int); INSERT INTO accounts VALUES (1, 'shop')""")
        stop_event = threading.Event()
        for _ in range(COMPETITOR_COUNT):
            threading.Thread(target=run_competitor, args=(support.connect(cluster.urls[1]), stop_event), daemon=True).start()
        time.sleep(0.5)
        first_query = "" if is_control else "SELECT name FROM accounts WHERE id = 1; "
        start_time = time.monotonic()
        response = run_query_string(client, f"BEGIN; {first_query}{PAYMENT}; COMMIT")
        stop_event.set()
        return [f"{response.sqlstate} after {time.monotonic() - start_time:.1f} s: {response.message}"] if response.sqlstate else []


support.run_reproduction(reproduce)
