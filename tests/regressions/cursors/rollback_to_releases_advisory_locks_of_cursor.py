"""ROLLBACK TO releases the advisory locks of an older cursor, which then returns rows without their locks.

Severity: wrong
Trigger: plain use: a cursor calls pg_try_advisory_xact_lock() in a FETCH that follows a savepoint
Promise: Q1, C7
Expected: as in PostgreSQL 15, the locks belong to the savepoint in which the cursor was opened, unless the cursor fails.
Got: another session gets the locks of the returned jobs.
Cause: DistributedTransaction::AcquireTransactionLock() records each lock under a new command ID.
"""

import support
from clients_support import WireConnection, list_sqlstates

FILTER_QUERY = "SELECT id FROM jobs WHERE pg_try_advisory_xact_lock(id) ORDER BY -id"
LIMIT_QUERY = "SELECT pg_advisory_xact_lock(id) FROM jobs ORDER BY id LIMIT 2 FOR UPDATE"
# The cursor's query, the statements after the savepoint, their SQLSTATEs, and the keys that stay locked. Another session holds key 4.
CASES = [(FILTER_QUERY, "FETCH 1 pending", [], [1, 2, 3]),
         (LIMIT_QUERY, "FETCH 2 pending; SELECT pg_advisory_xact_lock(3)", [], [1, 2]),
         (LIMIT_QUERY, "SELECT pg_advisory_xact_lock(3), pg_advisory_xact_lock(1); FETCH 1 pending", [], [1]),
         ("SELECT pg_advisory_xact_lock(id) FROM generate_series(1, 4) id", "SET lock_timeout = 500; FETCH ALL pending", ["55P03"], [])]


def check_server(url, is_control):
    violations = []
    client = WireConnection(url)
    observer = support.connect(url)
    observer.execute("SELECT pg_advisory_lock(4)")
    client.run_query("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 3)")
    for query, statements, expected_sqlstates, expected_keys in CASES[-1:] if is_control else CASES:
        sqlstates = list_sqlstates(client.run_query(f"BEGIN; DECLARE pending CURSOR FOR {query}; SAVEPOINT job; {statements}"))
        client.run_query("ROLLBACK TO job")
        observer.execute("BEGIN")
        locked_keys = [key for key in (1, 2, 3) if not support.fetch_value(observer, f"SELECT pg_try_advisory_xact_lock({key})")]
        observer.execute("ROLLBACK")
        client.run_query("ROLLBACK")
        if (sqlstates, locked_keys) != (expected_sqlstates, expected_keys):
            violations.append(f"{query}; {statements} gave {sqlstates} and left {locked_keys} locked; expected {expected_keys}")
    return violations


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
