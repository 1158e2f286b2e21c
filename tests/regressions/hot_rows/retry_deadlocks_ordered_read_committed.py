"""A READ COMMITTED transfer gets 40P01 although all clients lock their accounts in ascending order, if a transfer at the default level is retried beside it.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: I4, G23 and docs/read-committed.md ("Transactions of both levels can work on the same rows"; its errors do not list a retry's reservation).
docs/sql.md gives 40001, not 40P01, for a cycle through locks that were "reserved for a retry".
Expected: as in PostgreSQL, no deadlock. An application that orders its locks, and so has no retry loop at READ COMMITTED, commits each transfer.
Got: 40P01 "deadlock detected". With 4 clients of each level on 5 accounts, 0.6 to 1.8% of the READ COMMITTED transfers fail, also if the others
are calls of a function that only the coordinator retries. With all 8 at READ COMMITTED, none fails.
Cause: src/coordinator/transaction/distributed_transaction.cc:321 and 345. A retry reserves the row of its conflict (2) before it locks its first
row (1), which inverts the application's order. It also keeps its age, so the other transaction is the youngest of the cycle, and fails.
The reservation should yield instead.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from support import connect, run_reproduction, start_cluster

DEBIT = "UPDATE accounts SET balance = balance - 1 WHERE id = 1"
CREDIT = "UPDATE accounts SET balance = balance + 1 WHERE id = 2"


def run_transfer(connection):
    """Returns the SQLSTATE of the failure, or None."""
    try:
        with connection.transaction():
            connection.execute(DEBIT)
            connection.execute(CREDIT)
    except psycopg.Error as error:
        return error.sqlstate


def reproduce(is_control):
    with start_cluster() as cluster, ThreadPoolExecutor() as pool:
        service, retrying_client = map(connect, cluster.urls)
        service.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100), (2, 100)")
        service.execute("SET default_transaction_isolation = 'read committed'")
        retrying_client.execute("SET default_transaction_isolation = 'repeatable read'")
        with service.transaction():
            if not is_control:
                service.execute(CREDIT)
            first_attempt = pool.submit(run_transfer, retrying_client)
            time.sleep(0.3)
        if first_attempt.result(10) != (None if is_control else "40001"):
            raise RuntimeError(f"the first attempt ended with {first_attempt.result()}")
        try:
            with service.transaction():
                service.execute(DEBIT)
                second_attempt = pool.submit(run_transfer, retrying_client)
                time.sleep(0.3)
                service.execute(CREDIT)
        except psycopg.Error as error:
            return [f"the READ COMMITTED transfer failed with {error.sqlstate}: {error}"]
        finally:
            second_attempt.result(10)
        return []


run_reproduction(reproduce)
