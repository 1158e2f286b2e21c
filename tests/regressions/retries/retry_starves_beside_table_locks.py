"""A whole transaction that was aborted while it requested a table lock never runs again.

Severity: hang
Trigger: plain use
Promise: G16, G29
Expected: the transaction commits, or gets 40001 after at most 20 s of retries. 45c4b11 commits it.
Got: no reply for as long as two other clients take turns with LOCK TABLE, 20 ms each.
Cause: after the abort for a possible deadlock, TransactionLocks::WaitForBlockingTableLocks()
  (src/coordinator/transaction/transaction_locks.cc) loops until the table has no conflicting lock
  at the end of a random backoff. It joins no queue and has no deadline, so a table that is
  always locked by somebody starves it.
Repeats: 2 of 2 runs; control 0 of 1; 45c4b11 0 of 1.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import support

LOCK_ENTRIES = "LOCK TABLE entries IN EXCLUSIVE MODE"
UPDATE_ACCOUNT = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"


def run_lock_loop(url, stop_event):
    connection = support.connect(url)
    while not stop_event.is_set():
        connection.execute(f"BEGIN; {LOCK_ENTRIES}; SELECT pg_sleep(0.02); COMMIT")


def reproduce(is_control):
    with support.start_cluster() as cluster, ThreadPoolExecutor() as pool:
        holder, client, writer = (support.connect(cluster.urls[0]) for _ in range(3))
        holder.execute("""CREATE TABLE accounts (id int PRIMARY KEY, balance int);
            CREATE TABLE entries (amount int); INSERT INTO accounts VALUES (1, 0)""")
        holder.execute(f"BEGIN; {LOCK_ENTRIES}")
        stop_event = threading.Event()
        for url in cluster.urls:
            pool.submit(run_lock_loop, url, stop_event)
        future = pool.submit(client.execute, f"BEGIN; {UPDATE_ACCOUNT}; {LOCK_ENTRIES}; COMMIT")
        time.sleep(0.3)
        if not is_control:
            writer.execute(UPDATE_ACCOUNT)  # This wait aborts the first attempt after 1 s.
        holder.execute("COMMIT")
        start_time = time.monotonic()
        is_finished = bool(wait([future], timeout=30).done)
        stop_event.set()
        print(f"error {future.exception(30)} after {time.monotonic() - start_time:.1f} s")
        return [] if is_finished else ["the whole transaction had no reply within 30 s"]


support.run_reproduction(reproduce)
