"""An autocommit UPDATE of a busy row gets 40001 after 20 s while a job truncates an unrelated table.

Severity: promise (starvation)
Trigger: plain use. DDL on any object commits more often than the row's holders change: here every 0.1 s against 0.3 s.
Promise: G16, D4 (docs/locks.md lists only changes of the transaction's own tables); docs/clients.md: "a wait and not a retry"
Expected: the UPDATE commits after one turn of each holder, as it does without the TRUNCATE (the control).
Got: 40001, "concurrent schema change", after 20 s, although each attempt gets the row and the definition of accounts never changes.
Cause: after a wait for a row, DistributedTransaction::Commit() sets is_provisional, also if the catalog came with a confirmed snapshot.
CatalogState::Validate() (src/manager/catalog_state.cc) then rejects the commit for any catalog change. The decision releases the row,
so Retry() has nothing to reserve, and each attempt takes its catalog before it waits again.
Repeats: 6 of 6 runs; control 0 of 2; 45c4b11 0 of 2, so it is a regression, probably of 41cebe0.
The holders only lock the row. With holders that update it, and so conflict with each other, the UPDATE committed (2 runs).
"""

import concurrent.futures
import contextlib
import threading
import time

import psycopg

import support

UPDATE_ACCOUNT = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
HOLDER_COUNT = 3


def run_balance_checks(url, stop_event):
    connection = support.connect(url, prepare_threshold=None)
    while not stop_event.is_set():
        with contextlib.suppress(psycopg.errors.SerializationFailure), connection.transaction():
            connection.execute("SELECT balance FROM accounts WHERE id = 1 FOR UPDATE")
            time.sleep(0.3)


def run_truncations(url, stop_event):
    connection = support.connect(url)
    while not stop_event.wait(0.1):
        connection.execute("TRUNCATE staging")


def reproduce(is_control):
    with support.start_cluster() as cluster, concurrent.futures.ThreadPoolExecutor(HOLDER_COUNT + 1) as executor:
        client = support.connect(cluster.urls[0])
        client.execute("""CREATE TABLE accounts (id int PRIMARY KEY, balance int);
            CREATE TABLE staging (line text); INSERT INTO accounts VALUES (1, 0)""")
        stop_event = threading.Event()
        jobs = [run_balance_checks] * HOLDER_COUNT + ([] if is_control else [run_truncations])
        futures = [executor.submit(job, cluster.urls[1], stop_event) for job in jobs]
        time.sleep(0.5)
        start_time = time.monotonic()
        try:
            client.execute(UPDATE_ACCOUNT)
            return []
        except psycopg.errors.SerializationFailure as error:
            return [f"40001 after {time.monotonic() - start_time:.1f} s: {error.diag.message_primary}"]
        finally:
            stop_event.set()
            for future in futures:
                future.result()


support.run_reproduction(reproduce)
