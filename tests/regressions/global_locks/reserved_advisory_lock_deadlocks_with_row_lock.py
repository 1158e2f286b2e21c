"""Whole transactions that all update a row, then take an advisory lock and then read deadlock with each other once per commit.

Severity: hang; a regression since 0dd6aaf and 45c4b11
Trigger: plain use (6 clients on 3 rows, all with the same lock order, each transaction in one query string)
Promise: G16, G23, G25
Expected: dozens of commits per second, as in 0dd6aaf. No client locks in another order, so no deadlock is possible.
Got: 1 to 2 commits per second, and latencies above 13 s.
Cause: since b96d5ddd, HandleMissedHolder() (src/coordinator/transaction/transaction_locks.cc) also reserves the advisory lock after
a failed read, at the second failure even if the attempt has locked rows (is_repeated). The retry then holds the advisory lock while it
waits for its row, whose holder waits for the advisory lock. Only the is_blocking_row check ends that cycle, after kMaxCheckInterval (1 s).
Repeats: 3 of 3 runs; control 0 of 2. In the control, each client has its own row.
"""

import concurrent.futures
import time

import psycopg

import support

CLIENT_COUNT = 6
TIMEOUT_S = 15
TRANSACTION_COUNT = 100
TRANSACTION_TEMPLATE = """BEGIN; UPDATE accounts SET balance = balance - 1 WHERE id = {}; SELECT pg_advisory_xact_lock(1);
INSERT INTO invoices SELECT coalesce(max(id), 0) + 1 FROM invoices; COMMIT"""


def reproduce(is_control):
    row_count = CLIENT_COUNT if is_control else CLIENT_COUNT // 2
    with support.start_cluster(group_count=1, coordinator_count=2, event_loop_count=1) as cluster:
        connections = [support.connect(cluster.urls[index % 2], prepare_threshold=None) for index in range(CLIENT_COUNT)]
        connections[0].execute("CREATE TABLE invoices (id int PRIMARY KEY); CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        connections[0].execute(f"INSERT INTO accounts SELECT g, 0 FROM generate_series(0, {row_count - 1}) g")
        deadline = time.monotonic() + TIMEOUT_S
        commit_times = []

        def run_client(index):
            while time.monotonic() < deadline and len(commit_times) < TRANSACTION_COUNT:
                try:
                    connections[index].execute(TRANSACTION_TEMPLATE.format(index % row_count))
                except psycopg.errors.SerializationFailure:
                    return "a whole transaction failed with 40001"
                commit_times.append(time.monotonic())
            return None

        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            violations = [violation for violation in executor.map(run_client, range(CLIENT_COUNT)) if violation]
        commit_count = sum(commit_time < deadline for commit_time in commit_times)
        if commit_count < TRANSACTION_COUNT:
            violations.append(f"{commit_count} transactions committed in {TIMEOUT_S} s; expected {TRANSACTION_COUNT}")
        return violations


support.run_reproduction(reproduce)
