"""Two CREATE INDEX statements and a transaction that locks a row and then alters the table abort each other for 20 s, and all three fail.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: D4, G16, G29
Expected: of concurrent DDL transactions only the later one fails, so at least one commits. Without the row lock all three take under 1 s.
Got: none ends for 20 s; then all three get 40001, although none of them took effect.
Cause: from the code. The ALTER waits for the builder's lock, so FinishBuild() closes a cycle and fails (src/sql/ddl/online_build.cc:192,
  step_runner.h:44-47). The removal of that build (online_build.cc:195) changes the catalog without a table lock, which fails the
  cycle's survivor too (transaction_locks.cc:50, or the manager's commit check). Both retry within 100 ms and meet again.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import concurrent.futures
import time

import support
from commit_support import start_query_string

TIMEOUT_S = 15


def reproduce(is_control):
    with support.start_cluster() as cluster:
        connections = [support.connect(cluster.urls[index % 2]) for index in range(3)]
        connections[0].execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int, owner_id int)")
        connections[0].execute("INSERT INTO accounts SELECT id, id, id FROM generate_series(1, 400000) id")
        row_lock = "" if is_control else "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE; SELECT pg_sleep(0.1);"
        queries = ["CREATE INDEX ON accounts (balance)", "CREATE INDEX ON accounts (owner_id)",
                   f"BEGIN; {row_lock} ALTER TABLE accounts ADD COLUMN note text; COMMIT"]
        start_time = time.monotonic()
        futures = [start_query_string(connection, query, 0.02) for connection, query in zip(connections, queries)]
        results = [(round(time.monotonic() - start_time, 1), futures.index(future), future.result().sqlstate)
                   for future in concurrent.futures.as_completed(futures, 100)]
        print(f"(duration_s, query_index, sqlstate): {results}")
        if results[0][0] < TIMEOUT_S:
            return []
        return [f"none of the 3 transactions ended within {TIMEOUT_S} s; (duration_s, query_index, sqlstate): {results}"]


support.run_reproduction(reproduce)
