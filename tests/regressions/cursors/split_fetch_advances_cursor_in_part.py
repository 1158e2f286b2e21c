"""A FETCH under a row limit advances its cursor only by the rows that it has sent.

Severity: wrong
Trigger: plain use of the extended protocol: a FETCH of a cursor without locks is suspended, and another one follows
Promise: Q1, C1
Expected: as in PostgreSQL 15, FETCH 3 returns the IDs 1 to 3, and the next FETCH returns 4.
Got: the next FETCH returns 2, and the first one 1, 3 and 4.
Cause: HandleExecute() in src/coordinator/session/protocol/extended_query.cc stores the result of a FETCH only if its cursor locks rows.
"""

import support
from clients_support import WireConnection, encode_bind, encode_execute, encode_parse, encode_statement, exchange_messages


def check_server(url, is_control):
    client = WireConnection(url)
    client.run_query("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 6)")
    client.run_query("BEGIN; DECLARE pending CURSOR FOR SELECT id FROM jobs ORDER BY id")
    exchange_messages(client, encode_parse("FETCH 3 pending") + encode_bind(portal_name="jobs"))
    client.run_query("SAVEPOINT job")
    results = exchange_messages(client, encode_execute("jobs", 3 if is_control else 1))
    client.run_query("ROLLBACK TO job")
    next_results = exchange_messages(client, encode_statement("FETCH 1 pending"))
    results += exchange_messages(client, encode_execute("jobs"))
    return [] if (results, next_results) == ([1, 2, 3], [4]) else [f"expected [1, 2, 3] and [4], got {results} and {next_results}"]


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
