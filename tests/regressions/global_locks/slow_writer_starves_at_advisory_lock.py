"""A slow whole transaction that writes a row, takes a busy advisory lock and then reads never commits.

Severity: promise
Trigger: plain use
Promise: G16, G28
Expected: an automatic retry commits.
Got: 40001 after 20 s.
Cause: TransactionLocks::WaitForTables() reserves the lock for the retry only if the attempt has locked no row. A reservation after
    row locks reversed the lock order: see global_locks/reserved_advisory_lock_deadlocks_with_row_lock.
Repeats: 2 of 2 runs.
"""

import contextlib
import threading

import psycopg

import support

TRANSACTION_TEMPLATE = "{}; SELECT pg_advisory_xact_lock(1); INSERT INTO invoices SELECT coalesce(max(id), 0) + 1 FROM invoices"


def repeat_transaction(url):
    with contextlib.suppress(psycopg.Error), support.connect(url, prepare_threshold=None) as connection:
        while True:
            connection.execute(TRANSACTION_TEMPLATE.format("SELECT 1"))


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE invoices (id int PRIMARY KEY); CREATE TABLE accounts AS SELECT 1 AS id, 0 AS balance")
        for _ in range(5):
            threading.Thread(target=repeat_transaction, args=(cluster.urls[1],), daemon=True).start()
        assert support.wait_until(lambda: support.fetch_value(connection, "SELECT count(*) > 10 FROM invoices"))
        update = "" if is_control else "UPDATE accounts SET balance = balance - 1; "
        try:
            connection.execute(TRANSACTION_TEMPLATE.format(update + "SELECT pg_sleep(0.05)"))
        except psycopg.errors.SerializationFailure:
            return ["a whole transaction failed with 40001"]
        return []


support.run_reproduction(reproduce)
