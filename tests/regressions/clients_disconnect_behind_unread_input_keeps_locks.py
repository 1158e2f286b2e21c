"""A client that disconnects while its pipeline of over 1 MiB waits for a row keeps its transaction and its row locks.

Open: see the known issues in README.md.
Severity: hang
Trigger: ordinary fault
Promise: C9
Expected: The disconnect aborts the transaction at once, and another session can update account 1.
Got: The update of account 1 fails with 55P03 after 15 s. The locks stay for as long as the disconnected session's statement waits.
Cause: src/coordinator/session/state/client_connection.cc:103-104 pauses the input at 1 MiB, and a paused stream (src/net/tcp_stream.cc)
    does not report the peer's FIN.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import multiprocessing
import time

import psycopg

import clients_support
import support


def run_client(url, statement_count, is_sent):
    client = clients_support.WireConnection(url)
    client.run_query("BEGIN; UPDATE accounts SET balance = balance - 1 WHERE id = 1")
    credit = clients_support.encode_statement("UPDATE accounts SET balance = balance + 1 WHERE id = 2")
    insert = clients_support.encode_statement("INSERT INTO notes VALUES ($1)", [b"x" * 1000])
    client.send_bytes(credit)
    time.sleep(0.5)
    client.send_bytes(insert * statement_count + clients_support.SYNC)
    is_sent.set()
    time.sleep(60)


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        lock_holder, writer = (support.connect(cluster.urls[0]) for _ in range(2))
        writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE notes (body text)")
        writer.execute("INSERT INTO accounts VALUES (1, 100), (2, 100)")
        lock_holder.execute("BEGIN; SELECT 1 FROM accounts WHERE id = 2 FOR UPDATE")
        is_sent = multiprocessing.Event()
        process = multiprocessing.Process(target=run_client, args=(cluster.urls[0], 100 if is_control else 1050, is_sent))
        process.start()
        has_sent_pipeline = is_sent.wait(20)
        time.sleep(0.5)
        process.kill()
        assert has_sent_pipeline, "the client did not send its pipeline within 20 s"
        writer.execute("SET lock_timeout = '15s'")
        try:
            writer.execute("UPDATE accounts SET balance = balance WHERE id = 1")
        except psycopg.errors.LockNotAvailable:
            return ["account 1 is still locked 15 s after the client's process was killed"]
        return []


support.run_reproduction(reproduce)
