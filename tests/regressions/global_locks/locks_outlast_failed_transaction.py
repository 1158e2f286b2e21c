"""A try-lock fails, and SKIP LOCKED skips a row, after an error has aborted the holder while its coordinator's links are delayed.

Severity: wrong
Trigger: ordinary fault
Promise: G24, G25. docs/locks.md states the timeouts.
Expected: once the holder's client has the error, another coordinator finds the locks free, as in PostgreSQL.
Got: false, and no row.
Cause: a failed statement waits for the release of its locks for only 0.5 s, and a ROLLBACK for at most 5 s.
"""

import concurrent.futures

import support
from commit_support import open_transaction, run_query_string
from ddl_support import executor
from record_support import start_proxied_cluster
from sql_support import execute_statement

LOCK_QUERIES = {"SELECT pg_try_advisory_xact_lock(1)": ["t"], "SELECT id FROM jobs FOR UPDATE SKIP LOCKED": ["1"]}


def check_unconfirmed_releases(cluster, proxy):
    """While the outage lasts, no statement may tell a client with an open connection that its locks have ended."""
    # The statements that take a lock, the one that releases it, and the SQLSTATE with which the connection ends.
    cases = [("SELECT pg_advisory_xact_lock(2)", "SELECT 1 / 0", "57P01"), ("SELECT pg_advisory_xact_lock(3)", "ROLLBACK", "57P01"),
             ("INSERT INTO jobs VALUES (2)", "SELECT 1 / 0", "57P01"), ("SAVEPOINT s; INSERT INTO jobs VALUES (3)", "ROLLBACK TO s", "57P01"),
             ("SELECT count(*) FROM jobs", "SELECT 1 / 0", None)]
    holders = [open_transaction(cluster.urls[0], f"SELECT 1; {statements}") for statements, _, _ in cases]
    proxy.hold_flows(sender="coordinator-0")
    futures = [executor.submit(run_query_string, holder, release) for holder, (_, release, _) in zip(holders, cases)]
    sqlstates = [future.result(30).sqlstate for future in futures]
    proxy.release_flows(sender="coordinator-0")
    return [f"{release} after {statements}: expected the connection to end with {expected}, got {sqlstate} and closed = {holder.closed}"
            for (statements, release, expected), holder, sqlstate in zip(cases, holders, sqlstates)
            if (sqlstate if holder.closed else None) != expected]


def reproduce(is_control):
    with start_proxied_cluster(group_count=1, event_loop_count=1) as (cluster, proxy):
        client = support.connect(cluster.urls[1])
        client.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
        holder = open_transaction(cluster.urls[0], "; ".join(LOCK_QUERIES))
        if not is_control:
            proxy.hold_flows(sender="coordinator-0")
        failure = executor.submit(run_query_string, holder, "SELECT 1 / 0")
        if not concurrent.futures.wait([failure], timeout=2).done:
            proxy.release_flows(sender="coordinator-0")
        assert failure.result(30).sqlstate == "22012"
        results = {query: execute_statement(client, query) for query in LOCK_QUERIES}
        proxy.release_flows(sender="coordinator-0")
        violations = [f"{query}: expected {expected}, got {results[query]}" for query, expected in LOCK_QUERIES.items() if results[query] != expected]
        return violations if is_control else violations + check_unconfirmed_releases(cluster, proxy)


support.run_reproduction(reproduce)
