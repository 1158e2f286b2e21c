"""DDL that indirectly awaits a hot row's last waiter fails the READ COMMITTED waiters, one per second.

Severity: promise
Trigger: plain use
Promise: P5
Expected: the queue drains at once, as in the control, which has no DDL.
Got: no commit until the table lock stops draining, which takes 2 s at first and then doubles.
Cause: only a writer that the table lock awaits directly goes to the head of a row's queue.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import support

WAITER_COUNT = 12
MAX_DURATION_S = 1
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = {}"
INSERT = "INSERT INTO entries (id) VALUES ({})"


def run_transaction(connection, statements):
    try:
        for statement in [*statements, "COMMIT"]:
            connection.execute(statement)
    except psycopg.errors.SerializationFailure:
        connection.execute("ROLLBACK")


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        holder, first_writer = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        holder.execute("""
            CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); INSERT INTO accounts VALUES (1, 0), (2, 0);
            CREATE TABLE entries (id int PRIMARY KEY)""")
        holder.execute(f"{BEGIN}; {UPDATE.format(1)}")
        first_writer.execute(f"{BEGIN}; {INSERT.format(-1)}")
        transactions = [[BEGIN, UPDATE.format(1), INSERT.format(index)] for index in range(WAITER_COUNT)]
        transactions += [
            [BEGIN, UPDATE.format(2), UPDATE.format(1)],
            ["BEGIN", "SELECT 1" if is_control else "ALTER TABLE entries ADD amount int"],
            [BEGIN, INSERT.format(-2), UPDATE.format(2)],
        ]
        with ThreadPoolExecutor(len(transactions)) as executor:
            for statements in transactions:
                executor.submit(run_transaction, support.connect(cluster.urls[0]), statements)
                time.sleep(0.1)
            first_writer.execute("COMMIT")
            time.sleep(0.1)
            start_time = time.monotonic()
            holder.execute("COMMIT")
        duration_s = time.monotonic() - start_time
        return [f"the queue took {duration_s:.1f} s to drain"] if duration_s > MAX_DURATION_S else []


support.run_reproduction(reproduce)
