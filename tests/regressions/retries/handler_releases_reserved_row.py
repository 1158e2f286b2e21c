"""A statement is retried for 20 s beside traffic on a row, if it calls a function twice whose handler rolls back an update of that row.

Severity: hang
Trigger: plain use
Promise: docs/clients.md: a whole transaction is retried at the coordinator
Expected: both payments are declined after a few attempts.
Got: 40001 after 20 s, or the statement's timeout.
Cause: the first handler's rollback ended the retry's reservation of the row, so the second call had the same conflict in each attempt.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import isolation_support
import sql_support
import support

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint CHECK (balance >= 0));
INSERT INTO accounts VALUES (1, 100);
CREATE TABLE payments (id int PRIMARY KEY, amount bigint);
INSERT INTO payments VALUES (1, 1e12), (2, 1e12);
CREATE FUNCTION try_payment(amount bigint) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance - amount WHERE id = 1;
    RETURN 'paid';
EXCEPTION WHEN check_violation THEN
    PERFORM pg_sleep(0.1);
    RETURN 'declined';
END $$;
SET statement_timeout = '15s';
"""
QUERY = "SELECT try_payment(amount) FROM payments"
DEPOSITOR_COUNT = 3


def run_deposits(url, has_started, is_stopped):
    connection = isolation_support.connect_at_level(url)
    while not is_stopped.is_set():
        connection.execute("BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1")
        has_started.set()
        time.sleep(0.02)
        connection.execute("COMMIT")


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster, ThreadPoolExecutor(DEPOSITOR_COUNT) as executor:
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA)
        has_started, is_stopped = threading.Event(), threading.Event()
        depositors = [executor.submit(run_deposits, cluster.urls[0], has_started, is_stopped) for _ in range(DEPOSITOR_COUNT)]
        has_started.wait(30)
        if is_control:
            is_stopped.set()
        outcome = sql_support.execute_statement(connection, QUERY)
        is_stopped.set()
        for depositor in depositors:
            depositor.result()
        return [] if outcome == ["declined"] * 2 else [f"{QUERY} gave {outcome}, expected two declined payments"]


support.run_reproduction(reproduce)
