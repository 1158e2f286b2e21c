"""A try-lock fails, and SKIP LOCKED skips a row, after an error has aborted the holder while its coordinator's links are delayed.

Open: see the known issues in README.md.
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
        return [f"{query}: expected {expected}, got {results[query]}" for query, expected in LOCK_QUERIES.items() if results[query] != expected]


support.run_reproduction(reproduce)
