"""Whole transactions that query, take one session-level advisory lock and read again fail each other's retries for 20 s.

Severity: promise (livelock; a regression of "Check SET ROLE against the latest roles, and retry with session locks")
Trigger: plain use
Promise: G16; docs/locks.md: "A holder that fails for this reason does not fail the next one"
Expected: each of 4 clients, which repeat after 40001, commits within about 1 s, as on 7fa759d and with a transaction-level lock (the control).
Got: the first holder commits. No other client commits for 20 s, and then they get 40001.
Cause: RewindAdvisoryLocks() (src/coordinator/session/statement/lock_statements.cc) releases the lock of a failed attempt as a used one,
  and reserves nothing. That release outdates the snapshot of the next waiter, whose retry does the same. HandleMissedHolder() marks and
  reserves only transaction-level locks. Before, the client got 40001 at once and kept the lock, so its own retry committed.
Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 0 of 1.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import support
from commit_support import run_query_string

CLIENT_COUNT = 4
MAX_DURATION_S = 10
QUERY = "SELECT count(*) FROM entries"


def measure_transaction(connection, function_name):
    text = f"BEGIN; {QUERY}; SELECT {function_name}(1); SELECT pg_sleep(0.1); {QUERY}; INSERT INTO entries VALUES (1); COMMIT"
    start_time = time.monotonic()
    while sqlstate := run_query_string(connection, text).sqlstate:
        assert sqlstate == "40001", sqlstate
        connection.execute("ROLLBACK")
    connection.execute("SELECT pg_advisory_unlock_all()")
    return time.monotonic() - start_time


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connections = [support.connect(cluster.urls[0]) for _ in range(CLIENT_COUNT)]
        connections[0].execute("CREATE TABLE entries (amount int)")
        function_name = "pg_advisory_xact_lock" if is_control else "pg_advisory_lock"
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            durations = list(executor.map(lambda connection: measure_transaction(connection, function_name), connections))
        return [f"a transaction of 0.1 s committed after {duration:.1f} s" for duration in durations if duration > MAX_DURATION_S]


support.run_reproduction(reproduce)
