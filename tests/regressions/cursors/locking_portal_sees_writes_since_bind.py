"""A portal with a locking clause returns its transaction's writes since its Bind.

Severity: wrong
Trigger: plain use of the extended protocol, with another statement between Bind and the first Execute
Promise: Q1
Expected: the rows at the time of Bind, except those that the transaction has updated or deleted since, as in PostgreSQL 15.
Got: the rows at the time of the first Execute.
Cause: Session::HandleBind() starts only a portal that takes no locks. The others get their command ID at the first Execute.
"""

import support
from clients_support import WireConnection, encode_bind, encode_execute, encode_parse, exchange_messages, list_sqlstates

WRITES = "INSERT INTO jobs VALUES (5, 0); UPDATE jobs SET state = 1 WHERE id = 2; DELETE FROM jobs WHERE id = 3"
# The portal's query, the number of rows that it returns before WRITES, the row limit afterwards, and all its results.
CASES = [
    ("SELECT id FROM jobs ORDER BY id FOR UPDATE", 0, 0, [1, 4]),
    ("SELECT id FROM jobs ORDER BY id FOR UPDATE", 0, 10, [1, 4]),
    ("SELECT id FROM jobs ORDER BY id FOR UPDATE", 1, 10, [1, 4]),
    ("SELECT id FROM jobs WHERE state = 0 ORDER BY id LIMIT 2 FOR UPDATE", 0, 0, [1, 4]),
    ("SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED", 0, 0, [1, 4]),
    ("SELECT id FROM jobs WHERE id = 5 FOR SHARE", 0, 0, []),
    ("UPDATE jobs SET state = 2 WHERE id = 5 RETURNING id", 0, 0, [5]),
    ("WITH changed AS (UPDATE jobs SET state = 2 RETURNING id) SELECT id FROM changed ORDER BY id", 0, 0, [1, 2, 4, 5]),
]


def check_cases(url, cases):
    violations = []
    client = WireConnection(url)
    client.run_query("CREATE TABLE jobs (id int PRIMARY KEY, state int); INSERT INTO jobs SELECT generate_series(1, 4), 0")
    for query, first_row_count, row_limit, expected_ids in cases:
        client.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ")
        first_execute = encode_execute("jobs", first_row_count) if first_row_count else b""
        results = exchange_messages(client, encode_parse(query) + encode_bind(portal_name="jobs") + first_execute)
        results += list_sqlstates(client.run_query(WRITES))
        results += exchange_messages(client, encode_execute("jobs", row_limit))
        client.run_query("ROLLBACK")
        if results != expected_ids:
            violations.append(f"{query} with the row limits {first_row_count} and {row_limit} returned {results}; expected {expected_ids}")
    return violations


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_cases(cluster.urls[0], CASES[-2:] if is_control else CASES)


support.run_reproduction(reproduce)
