"""Locking cursors and portals with WITH TIES, a computed LIMIT, nested limits or a WITH query return rows that their transaction has changed.

Severity: wrong
Trigger: plain use: a write after the DECLARE or Bind, before or after the first fetch
Promise: Q1
Expected: the IDs 1, 3 and 5, as in PostgreSQL 15.
Got: the rows at the time of the DECLARE or of the first Execute.
Cause: CanRecheckRows() in src/sql/planner/planner.cc excludes these queries, and their portals get a command ID at the first Execute.
"""

import itertools

import support
from clients_support import WireConnection, encode_bind, encode_execute, encode_parse, encode_statement, exchange_messages, list_sqlstates

WRITES = "INSERT INTO jobs VALUES (0, 0); UPDATE jobs SET state = 1 WHERE id = 2; DELETE FROM jobs WHERE id = 4"
QUERIES = ["SELECT id FROM jobs ORDER BY id FETCH FIRST 3 ROWS WITH TIES FOR UPDATE",
           "SELECT id FROM jobs ORDER BY id LIMIT (SELECT count(*) / 2 FROM jobs) FOR UPDATE",
           "SELECT id FROM jobs ORDER BY id LIMIT current_setting('worker.batch_size')::int FOR UPDATE",
           "SELECT id FROM jobs ORDER BY id LIMIT 3 + (0 * random())::int FOR UPDATE",
           "SELECT id FROM jobs WHERE random() < 2 ORDER BY state, id LIMIT 3 FOR UPDATE",
           "SELECT id + (0 * random())::int FROM jobs ORDER BY id LIMIT 3 OFFSET 0 FOR UPDATE",
           "SELECT (SELECT count(*) FROM jobs other WHERE other.id <= jobs.id) FROM jobs ORDER BY id LIMIT 3 FOR UPDATE",
           "SELECT id FROM (SELECT id FROM jobs ORDER BY id LIMIT 4 FOR UPDATE) locked LIMIT 3",
           "SELECT id FROM (SELECT id FROM jobs ORDER BY id FOR UPDATE) locked WHERE id > -1 LIMIT 3",
           "SELECT id FROM (SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED) locked WHERE id > -1 LIMIT 3",
           "WITH locked AS (SELECT id FROM jobs ORDER BY id FOR UPDATE) SELECT id FROM locked WHERE id < 6 LIMIT 3"]


def check_server(url, is_control):
    violations = []
    client = WireConnection(url)
    client.run_query("CREATE TABLE jobs (id int PRIMARY KEY, state int); INSERT INTO jobs SELECT generate_series(1, 6), 0")
    client.run_query("SET worker.batch_size = 3")
    expected_ids = [1, 2, 3] if is_control else [1, 3, 5]
    for query, is_declared, has_first_fetch in itertools.product(QUERIES, (False, True), (False, True)):
        client.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ")
        start = encode_statement(f"DECLARE jobs CURSOR FOR {query}") if is_declared else encode_parse(query) + encode_bind(portal_name="jobs")
        results = exchange_messages(client, start + (encode_execute("jobs", 1) if has_first_fetch else b""))
        if not is_control:
            results += list_sqlstates(client.run_query(WRITES))
        results += exchange_messages(client, encode_execute("jobs"))
        client.run_query("ROLLBACK")
        if results != expected_ids:
            violations.append(f"{query} with {is_declared=} and {has_first_fetch=} returned {results}; expected {expected_ids}")
    return violations


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
