"""A locking cursor or portal does not evaluate its select list for the rows that it omits because its transaction has changed them.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: the values 1 and 3, as in PostgreSQL 15, or 1 and 2. Its manual (SELECT) computes the
    output expressions "for each selected row", and promises no evaluation for a row that is not
    returned.
"""

import itertools

import support
from clients_support import WireConnection, encode_bind, encode_execute, encode_parse, encode_statement, exchange_messages

QUERIES = ["SELECT nextval('numbers') FROM jobs ORDER BY id LIMIT 2 FOR UPDATE"]


def check_server(url, is_control):
    violations = []
    client = WireConnection(url)
    client.run_query("CREATE TABLE jobs (id int PRIMARY KEY, state int); INSERT INTO jobs SELECT generate_series(1, 3), 1")
    client.run_query("CREATE SEQUENCE numbers")
    update = b"" if is_control else encode_statement("UPDATE jobs SET state = 0 WHERE id = 2")
    allowed_values = [[1, 2]] if is_control else [[1, 2], [1, 3]]
    for query, is_declared in itertools.product(QUERIES, (False, True)):
        client.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ")
        client.run_query("SELECT setval('numbers', 1, false)")
        start = encode_statement(f"DECLARE jobs CURSOR FOR {query}") if is_declared else encode_parse(query) + encode_bind(portal_name="jobs")
        results = exchange_messages(client, start + update + encode_execute("jobs", 100))
        client.run_query("ROLLBACK")
        if results not in allowed_values:
            violations.append(f"{query} with {is_declared=} returned {results}; expected one of {allowed_values}")
    return violations


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
