"""Whole transactions with a foreign key check and FOR UPDATE on a few hot rows stop committing.

Severity: hang
Trigger: plain use
Promise: P5
Expected: the oldest transaction of a deadlock commits.
Got: no commit until a client disconnects.
Cause: every retry of a younger transaction had its claims revoked, reserved no row, and formed the same cycle again.
"""

import itertools
import random
import threading
import time

import psycopg

import support

ACCOUNT_COUNT = 5
MAX_STALL_S = 3


def run_client(url, lock_probability, payment_ids, commit_times):
    connection = support.connect(url)
    while not connection.closed:
        account_ids = random.sample(range(ACCOUNT_COUNT), random.choice([1, 2, 2, 3]))
        statements = [("UPDATE accounts SET balance = balance + 1 WHERE id = %s", [key]) for key in account_ids]
        if random.random() < lock_probability:
            lock = ("SELECT 1 FROM accounts WHERE id = %s FOR UPDATE", [random.randrange(ACCOUNT_COUNT)])
            statements.insert(random.randrange(len(statements) + 1), lock)
        payment = ("INSERT INTO payments VALUES (%s, %s)", [next(payment_ids), account_ids[0]])
        statements.insert(random.choice([0, len(statements)]), payment)
        try:
            connection.execute(";".join(text % tuple(values) for text, values in statements), prepare=False)
            commit_times.append(time.monotonic())
        except psycopg.OperationalError:  # A deadlock, or the end of the cluster.
            pass


def reproduce(is_control):
    with support.start_cluster(group_count=3, event_loop_count=1) as cluster:
        support.connect(cluster.urls[0]).execute(f"""
            CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
            CREATE TABLE payments (id bigint PRIMARY KEY, account_id int REFERENCES accounts);
            INSERT INTO accounts SELECT generate_series(0, {ACCOUNT_COUNT - 1}), 0""")
        payment_ids, commit_times = itertools.count(), [time.monotonic()]
        for index in range(12):
            arguments = (cluster.urls[index % len(cluster.urls)], 0 if is_control else 0.3, payment_ids, commit_times)
            threading.Thread(target=run_client, args=arguments, daemon=True).start()
        for _ in range(7):
            time.sleep(1)
            if time.monotonic() - commit_times[-1] > MAX_STALL_S:
                return [f"no commit for {MAX_STALL_S} s after {len(commit_times) - 1} commits"]
        return []


support.run_reproduction(reproduce)
