"""Whole transactions with a ROLLBACK TO before an advisory lock block each other, and fail with 40001 after 20 s.

Severity: hang and needless failure; a regression since 0dd6aaf
Trigger: plain use (6 clients send a query, a ROLLBACK TO, pg_advisory_xact_lock() and a read in one query string)
Promise: G16, G25; docs/locks.md: "the automatic retry of a transaction keeps its transaction-level advisory locks"
Expected: all commit, as in 0dd6aaf.
Got: about 5 commits per second, and 5 of the 6 clients get 40001 after 20 s.
Cause: since b96d5ddd, HandleMissedHolder() (src/coordinator/transaction/transaction_locks.cc) reserves the lock for the retry.
RollBackToCommand() clears reserved_locks_, so the retry queues again after its snapshot, and fails again. From the second retry on,
DistributedTransaction::Retry() sleeps for up to 100 ms while the reserved lock is held, which blocks all other clients of that lock.
Repeats: 3 of 3 runs; control 0 of 2. The control releases the savepoint instead.
"""

import concurrent.futures
import time

import psycopg

import support

CLIENT_COUNT = 6
MAX_DURATION_S = 22
TRANSACTION_COUNT = 1000
TRANSACTION_TEMPLATE = """BEGIN; SELECT 1; SAVEPOINT trial; SELECT 2; {} trial; SELECT pg_advisory_xact_lock(1);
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
