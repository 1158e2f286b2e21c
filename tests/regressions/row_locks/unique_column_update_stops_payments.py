"""One UPDATE of a unique column stops all payments to that row with deadlocks, and never finishes.

Severity: hang
Trigger: plain use
Promise: G24, Q1, G18
Expected: as in PostgreSQL 15 and on 45c4b11, a payment (insert a referencing row, then update the
  balance) gets no 40P01 from an UPDATE of the account's email that is waiting.
Got: the payments fall from hundreds per second to none, all fail with 40P01, and the UPDATE still
  waits after 10 s.
Cause: WriteRowOperator (src/sql/executor/write_operators.cc) now upgrades kNoKeyUpdate to kUpdate
  for a changed unique key, and keeps kNoKeyUpdate while it waits for the kKeyShare holders. Each of
  those then deadlocks on its own UPDATE, and is the younger one. LockTable::Acquire() grants new
  kKeyShare requests ahead of the waiting upgrade, so the victims return before the last one leaves.
  PostgreSQL requests the final mode at once, and blocks no other UPDATE while it waits.
Repeats: 3 of 3 runs; control 0 of 1; 45c4b11 0 of 2.
"""

import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg

import support

CLIENT_COUNT = 16
PAYMENT = ("BEGIN", "INSERT INTO entries VALUES (1)", "UPDATE accounts SET balance = balance + 1 WHERE id = 1", "COMMIT")


def run_payments(url, stop_event, outcomes):
    connection = support.connect(url)
    while not stop_event.is_set():
        try:
            for statement in PAYMENT:
                connection.execute(statement)
            outcomes.append("committed")
        except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected) as error:
            outcomes.append(error.sqlstate)
            connection.execute("ROLLBACK")


def reproduce(is_control):
    with support.start_cluster() as cluster, ThreadPoolExecutor(CLIENT_COUNT + 1) as pool:
        client = support.connect(cluster.urls[0])
        client.execute("""CREATE TABLE accounts (id int PRIMARY KEY, email text UNIQUE, name text, balance int);
            CREATE TABLE entries (account_id int REFERENCES accounts); INSERT INTO accounts VALUES (1, 'a', 'a', 0)""")
        stop_event, outcomes = threading.Event(), []
        for index in range(CLIENT_COUNT):
            pool.submit(run_payments, cluster.urls[index % 2], stop_event, outcomes)
        time.sleep(2)
        print("in the 2 s before the UPDATE:", collections.Counter(outcomes))
        future = pool.submit(client.execute, f"UPDATE accounts SET {'name' if is_control else 'email'} = 'b' WHERE id = 1")
        wait([future], timeout=5)
        outcomes.clear()
        time.sleep(5)
        counts, is_finished = collections.Counter(outcomes), future.done()
        stop_event.set()
        summary = f"payments in the last 5 s: {dict(counts)}; the UPDATE has finished: {is_finished}"
        print(summary)
        return [summary] if counts["40P01"] > counts["committed"] else []


support.run_reproduction(reproduce)
