"""A locking cursor or portal raises the error of an inner LIMIT or OFFSET that it never reaches.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: no rows below an outer LIMIT 0, and 22012 below an outer LIMIT 1, as in PostgreSQL 15.
Got: 22012 for both.
Cause: EvaluateInInitialStep() in src/sql/planner/lock_recheck.cc evaluates each computed row count before the root runs, and raises its error at once.
"""

import itertools

import support
from clients_support import WireConnection, encode_bind, encode_execute, encode_parse, encode_statement, exchange_messages

INNER_QUERIES = [f"SELECT id FROM jobs ORDER BY id {clause} 1 / (SELECT min(state) FROM jobs) FOR UPDATE" for clause in ("LIMIT", "OFFSET")]
OUTER_LIMITS = {"0": [], "(SELECT 0)": [], "1": ["22012"]}
QUERIES = {f"SELECT id FROM ({query}) locked LIMIT {limit}": expected for query in INNER_QUERIES for limit, expected in OUTER_LIMITS.items()}


def check_server(url, is_control):
    violations = []
    client = WireConnection(url)
    client.run_query("CREATE TABLE jobs (id int PRIMARY KEY, state int); INSERT INTO jobs SELECT generate_series(1, 3), 1")
    client.run_query("UPDATE jobs SET state = 0 WHERE id = 2")
    queries = [query for query in QUERIES if not is_control or query.endswith("LIMIT 1")]
    for query, is_declared in itertools.product(queries, (False, True)):
        client.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ")
        start = encode_statement(f"DECLARE jobs CURSOR FOR {query}") if is_declared else encode_parse(query) + encode_bind(portal_name="jobs")
        results = exchange_messages(client, start + encode_execute("jobs", 100))
        client.run_query("ROLLBACK")
        if results != QUERIES[query]:
            violations.append(f"{query} with {is_declared=} returned {results}; expected {QUERIES[query]}")
    return violations


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
