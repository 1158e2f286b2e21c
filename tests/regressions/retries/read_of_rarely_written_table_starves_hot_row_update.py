"""A slow whole transaction that reads a rarely written table and then updates a hot row fails in every attempt.

Severity: promise (starvation)
Trigger: plain use
Promise: G16; docs/architecture.md: after an outdated read, the coordinator runs the transaction again and keeps its rows locked meanwhile.
Expected: a retry commits, as it does if the table is written more often (the control).
Got: 40001 after four attempts and 28 s.
Cause: FragmentStream::RecordStableRead() accepts a read of a table that was unused for 250 ms, also in a retry. The attempt then passes
  the hot row's lock on at its prepare. CheckReads() rejects the commit, and TransactionTable::AbortAndReserve() reserves nothing for a
  chain member. BeginNextAttempt() (src/coordinator/transaction/distributed_transaction.cc) sets keeps_locks only after an outdated catalog.
Repeats: 3 of 3 runs; control 0 of 3.
"""

import threading
import time

import support
from commit_support import create_accounts, run_query_string

PAYER_COUNT = 8
PAYMENT = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
# pg_sleep() stands for a computation that takes longer than the interval between two updates of rates.
BATCH_JOB = f"BEGIN; SELECT pg_sleep(7) FROM rates; {PAYMENT}; COMMIT"


def start_periodic_statement(url, text, interval_s):
    connection = support.connect(url)

    def repeat_statement():
        while True:
            time.sleep(interval_s)
            run_query_string(connection, text)

    threading.Thread(target=repeat_statement, daemon=True).start()


def reproduce(is_control):
    with support.start_cluster() as cluster:
        client = support.connect(cluster.urls[0])
        create_accounts(client)
        client.execute("CREATE TABLE rates (rate int); INSERT INTO rates VALUES (1)")
        for _ in range(PAYER_COUNT):
            start_periodic_statement(cluster.urls[1], PAYMENT, interval_s=0.005)
        start_periodic_statement(cluster.urls[1], "UPDATE rates SET rate = rate + 1", interval_s=0.02 if is_control else 6)
        time.sleep(2)
        start_time = time.monotonic()
        response = run_query_string(client, BATCH_JOB)
        return [f"{response.sqlstate} after {time.monotonic() - start_time:.1f} s: {response.message}"] if response.sqlstate else []


support.run_reproduction(reproduce)
