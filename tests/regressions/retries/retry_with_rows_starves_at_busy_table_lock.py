"""A whole transaction that writes a row, takes a busy table lock, and then reads, never commits.

Severity: promise (starvation)
Trigger: plain use
Promise: G16, G28
Expected: the automatic retry commits, as it does if it takes the lock first (the control).
Got: 40001 after 20 s.
Cause: a table lock belongs to the ID of one attempt, so a retry cannot inherit it with its rows
  (src/coordinator/transaction/transaction_locks.cc). For the same reason, an UPDATE of a whole table after a busy table lock loses its
  reserved rows in each attempt.
"""

import threading

import support
from commit_support import run_query_string

PAYMENT = "LOCK TABLE entries IN EXCLUSIVE MODE; SELECT sum(amount) FROM entries; INSERT INTO entries VALUES (1)"
WRITE = "INSERT INTO requests VALUES (1)"


def run_competitor(connection):
    while not run_query_string(connection, f"BEGIN; {PAYMENT}; SELECT pg_sleep(0.2); COMMIT").sqlstate:
        pass


def reproduce(is_control):
    with support.start_cluster() as cluster:
        client = support.connect(cluster.urls[0])
        client.execute("CREATE TABLE requests (id int); CREATE TABLE entries (amount int)")
        for _ in range(3):
            threading.Thread(target=run_competitor, args=(support.connect(cluster.urls[1]),), daemon=True).start()
        assert support.wait_until(lambda: support.fetch_value(client, "SELECT count(*) > 3 FROM entries"))
        statements = f"{PAYMENT}; {WRITE}" if is_control else f"{WRITE}; {PAYMENT}"
        response = run_query_string(client, f"BEGIN; {statements}; COMMIT")
        return [f"{response.sqlstate}: {response.message}"] if response.sqlstate else []


support.run_reproduction(reproduce)
