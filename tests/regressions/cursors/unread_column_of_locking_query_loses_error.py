"""A cursor or portal does not evaluate the unread columns of a locking WITH query.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: 22012 from a division by zero in such a column, as in PostgreSQL 15.
Got: rows, and no error.
Cause: InlineLockingQueries() in src/sql/planner/lock_recheck.cc makes the query part of the root, whose unread columns are pruned.
"""

import itertools

import support
from clients_support import WireConnection, encode_bind, encode_execute, encode_parse, encode_statement, exchange_messages

READERS = ["SELECT id FROM locked", "SELECT id FROM locked LIMIT 3", "SELECT id FROM locked WHERE id <> 2", "SELECT id FROM locked OFFSET 2",
           "SELECT id FROM locked WHERE random() < 2 LIMIT 3", ", ids AS MATERIALIZED (SELECT id FROM locked) SELECT id FROM ids"]
QUERIES = [f"WITH locked AS (SELECT id, {column} FROM jobs ORDER BY id FOR UPDATE) {reader}"
           for column in ("100 / state", "(SELECT 100 / state FROM jobs other WHERE other.id = jobs.id)") for reader in READERS]


def check_server(url, is_control):
    violations = []
    client = WireConnection(url)
    client.run_query("CREATE TABLE jobs (id int PRIMARY KEY, state int); INSERT INTO jobs SELECT generate_series(1, 3), 1")
    if not is_control:
        client.run_query("UPDATE jobs SET state = 0 WHERE id = 2")
    expected_last_result = 3 if is_control else "22012"
    for query, is_declared in itertools.product(QUERIES, (False, True)):
        client.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ")
        start = encode_statement(f"DECLARE jobs CURSOR FOR {query}") if is_declared else encode_parse(query) + encode_bind(portal_name="jobs")
        results = exchange_messages(client, start + encode_execute("jobs", 100))
        client.run_query("ROLLBACK")
        if results[-1:] != [expected_last_result]:
            violations.append(f"{query} with {is_declared=} returned {results}; expected {expected_last_result} at the end")
    return violations


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
