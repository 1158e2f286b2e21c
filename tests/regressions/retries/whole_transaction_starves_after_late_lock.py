"""A whole transaction that runs a query, takes a busy advisory lock and reads in a later statement never commits.

Severity: promise (starvation)
Trigger: plain use
Promise: G16, G28
Expected: the automatic retry keeps the lock, as it does if the locking statement itself reads a table (the control), and commits.
Got: 40001 after 20 s, although it is granted the lock in every attempt. Repeating it never helps while the lock is busy.
Cause: TransactionLocks::Acquire() (src/coordinator/transaction/transaction_locks.cc) calls ReserveLocks() only with
requires_current_snapshot. If CheckAccessesAreCurrent() fails a later statement instead, the lock is released, and each attempt takes
its snapshot before it queues again. It is the remainder of retries/locking_read_after_write_starves.py. The other holders commit
here, so a fix of retries/failed_lock_holders_livelock.py does not cover it.
Repeats: 2 of 2 runs; control 0 of 2; 45c4b11 1 of 1.
"""

import concurrent.futures
import threading
import time

import psycopg

import support

COMPETITOR_COUNT = 3
LOCK = "SELECT pg_advisory_xact_lock(1)"
PAYMENT = "SELECT sum(amount) FROM entries; INSERT INTO entries VALUES (1)"


def run_payments(url, stop_event):
    connection = support.connect(url)
    while not stop_event.is_set():
        connection.execute(f"BEGIN; {LOCK}; {PAYMENT}; SELECT pg_sleep(0.05); COMMIT")


def reproduce(is_control):
    with support.start_cluster() as cluster, concurrent.futures.ThreadPoolExecutor(COMPETITOR_COUNT) as executor:
        client = support.connect(cluster.urls[0])
        client.execute("""CREATE TABLE accounts (id int PRIMARY KEY, name text);
            CREATE TABLE entries (amount int); INSERT INTO accounts VALUES (1, 'shop')""")
        stop_event = threading.Event()
        futures = [executor.submit(run_payments, cluster.urls[1], stop_event) for _ in range(COMPETITOR_COUNT)]
        time.sleep(0.5)
        lock_statement = f"{LOCK} FROM accounts WHERE id = 1" if is_control else LOCK
        start_time = time.monotonic()
        try:
            client.execute(f"BEGIN; SELECT name FROM accounts WHERE id = 1; {lock_statement}; {PAYMENT}; COMMIT")
            return []
        except psycopg.errors.SerializationFailure as error:
            return [f"40001 after {time.monotonic() - start_time:.1f} s: {error.diag.message_primary}"]
        finally:
            stop_event.set()
            for future in futures:
                future.result()


support.run_reproduction(reproduce)
