"""Whole transactions that take an advisory lock again after ROLLBACK TO fail each other, and get 40001 after 20 s.

Severity: hang and needless failure; a regression since 0dd6aaf and 45c4b11
Trigger: plain use (4 clients send a query, a lock within a savepoint, ROLLBACK TO, the same lock and a read in one query string)
Promise: G16, G25; docs/locks.md: "A holder that fails for this reason does not fail the next one"
Expected: all commit, as in 0dd6aaf.
Got: almost no commits, and 40001 after 20 s.
Cause: since b96d5ddd, HandleMissedHolder() (src/coordinator/transaction/transaction_locks.cc) reserves the lock for the retry. Acquire()
erases the reservation at the first grant, so ROLLBACK TO passes the lock to the next client's reservation. That client's ROLLBACK TO
counts as a release after this snapshot. The queue keeps the clients in this order, and no random backoff separates them.
Repeats: 3 of 3 runs; control 0 of 2. The control releases the savepoint instead.
"""

import concurrent.futures
import time

import psycopg

import support

CLIENT_COUNT = 4
MAX_DURATION_S = 22
TRANSACTION_COUNT = 100
TRANSACTION_TEMPLATE = """BEGIN; SELECT 1; SAVEPOINT trial; SELECT pg_advisory_xact_lock(1); {} trial; SELECT pg_advisory_xact_lock(1);
INSERT INTO invoices SELECT coalesce(max(id), 0) + 1 FROM invoices; COMMIT"""


def reproduce(is_control):
    query = TRANSACTION_TEMPLATE.format("RELEASE" if is_control else "ROLLBACK TO")
    with support.start_cluster(group_count=1, coordinator_count=2, event_loop_count=1) as cluster:
        connections = [support.connect(cluster.urls[index % 2], prepare_threshold=None) for index in range(CLIENT_COUNT)]
        connections[0].execute("CREATE TABLE invoices (id int PRIMARY KEY)")
        deadline = time.monotonic() + MAX_DURATION_S
        commit_times = []

        def run_client(connection):
            while time.monotonic() < deadline and len(commit_times) < TRANSACTION_COUNT:
                try:
                    connection.execute(query)
                except psycopg.errors.SerializationFailure:
                    return f"a whole transaction failed with 40001, after {len(commit_times)} commits of all clients"
                commit_times.append(time.monotonic())
            return None

        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            return [violation for violation in executor.map(run_client, connections) if violation]


support.run_reproduction(reproduce)
