"""CREATE PUBLICATION, ALTER TABLE and every other table lock wait forever while the table's writers queue for a busy advisory lock or for another table.

Severity: hang
Trigger: plain use
Promise: locks.md: "A request first waits for the transactions that are writing, and only then stops new ones"; such DDL makes writers wait "briefly".
Expected: the DDL ends within a second, as in PostgreSQL, because each writer takes under 0.3 s.
Got: it waits without an error for as long as the load runs, while over 700 later writers commit in 15 s. This is the simulator's seed 1201407, whose
  consumers never finish CREATE PUBLICATION FOR ALL TABLES. Later DDL on any of its tables waits behind it.
Cause: src/manager/global_lock_table.cc:125. A writer that waits for an explicit lock reports its implicit locks, which are granted at once, even
  after a conflicting request. The request stays kQueued while any of them exists, and in that state it neither is announced nor stops new writers.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import support

WRITER_COUNT = 6
TIMEOUT_S = 15
CASES = [("SELECT pg_advisory_xact_lock(1)", "CREATE PUBLICATION feed FOR TABLE accounts"),
         ("LOCK TABLE receipts", "ALTER TABLE accounts ADD note text"),
         # These writers bypass the request at its second table.
         ("LOCK TABLE receipts", "CREATE PUBLICATION everything FOR ALL TABLES"),
         ("LOCK TABLE receipts IN ROW SHARE MODE", "TRUNCATE receipts, accounts")]


def run_writer(url, statements, stop_event):
    """Returns the number of commits."""
    commit_count = 0
    with support.connect(url) as connection:
        while not stop_event.is_set():
            try:
                with connection.transaction():
                    for statement in statements:
                        connection.execute(statement)
                    time.sleep(0.02)
                commit_count += 1
            except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
                pass
    return commit_count


def find_violations(urls, is_control):
    violations = []
    connection = support.connect(urls[0])
    connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE receipts (id int)")
    connection.execute(f"INSERT INTO accounts SELECT id, 0 FROM generate_series(0, {WRITER_COUNT}) AS id")
    connection.execute(f"SET statement_timeout = '{TIMEOUT_S}s'")
    for lock_statement, ddl in CASES:
        stop_event = threading.Event()
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            writers = []
            for index in range(WRITER_COUNT):
                update = f"UPDATE accounts SET balance = balance + 1 WHERE id = {index}"
                statements = [update] if is_control else [update, lock_statement]
                writers.append(executor.submit(run_writer, urls[index % len(urls)], statements, stop_event))
            time.sleep(1)
            try:
                connection.execute(ddl)
            except psycopg.errors.QueryCanceled:
                stop_event.set()
                commit_count = sum(writer.result() for writer in writers)
                violations.append(f"{ddl} has waited for {TIMEOUT_S} s, while {commit_count} writers with {lock_statement} committed")
            finally:
                stop_event.set()
    return violations


def reproduce(is_control):
    with support.start_cluster(event_loop_count=1) as cluster:
        return find_violations(cluster.urls, is_control)


support.run_reproduction(reproduce)
