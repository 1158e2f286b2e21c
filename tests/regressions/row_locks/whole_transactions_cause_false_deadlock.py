"""A READ COMMITTED client gets 40P01 beside whole transactions, although all of them update rows in key order.

Severity: needless failure
Trigger: plain use
Promise: G23
Expected: every transaction commits, as in PostgreSQL.
Got: 40P01.
Cause: a whole transaction locks on several groups in parallel. It aborted itself in a cycle, but its retry took the same row again.
  The control has no whole transactions.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import support

ACCOUNT_COUNT = 6
CLIENT_COUNT = 32
DURATION_S = 8


def count_deadlocks(url, is_whole):
    connection = support.connect(url)
    deadline, deadlock_count = time.monotonic() + DURATION_S, 0
    while time.monotonic() < deadline:
        account_ids = sorted(random.sample(range(ACCOUNT_COUNT), random.choice([2, 3, 4])))
        updates = [f"UPDATE accounts SET balance = balance + 1 WHERE id = {key}" for key in account_ids]
        try:
            for text in [";".join(updates)] if is_whole else ["BEGIN ISOLATION LEVEL READ COMMITTED", *updates, "COMMIT"]:
                connection.execute(text, prepare=False)
        except psycopg.errors.DeadlockDetected:
            deadlock_count += 1
            connection.execute("ROLLBACK")
    return deadlock_count


def reproduce(is_control):
    with support.start_cluster(group_count=3, coordinator_count=1, event_loop_count=1) as cluster:
        support.connect(cluster.urls[0]).execute(f"""
            CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
            INSERT INTO accounts SELECT generate_series(0, {ACCOUNT_COUNT - 1}), 0""")
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            futures = [executor.submit(count_deadlocks, cluster.urls[0], index % 2 == 0 and not is_control) for index in range(CLIENT_COUNT)]
        deadlock_count = sum(future.result() for future in futures)
        return [f"{deadlock_count} transactions got 40P01"] if deadlock_count else []


support.run_reproduction(reproduce)
