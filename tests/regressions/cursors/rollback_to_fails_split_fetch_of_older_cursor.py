"""ROLLBACK TO fails a suspended FETCH with 55000, although its cursor has locked all rows before the savepoint.

Severity: promise (regression of 8c61fb78)
Trigger: plain use of the extended protocol, with a savepoint between the Bind of FETCH and its first Execute
Promise: Q1, C7; docs/clients.md, Statements and cursors: DECLARE avoids this 55000
Expected: the remaining rows if the FETCH has locked them before the savepoint, and 55000 if the
    rollback has unlocked them.
"""

import support
from clients_support import WireConnection, encode_bind, encode_execute, encode_parse, exchange_messages


def check_server(url, is_control, is_fetch_first):
    client = WireConnection(url)
    client.run_query("DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2), (3)")
    client.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ")
    client.run_query("DECLARE pending CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE")
    exchange_messages(client, encode_parse("FETCH ALL pending") + encode_bind(portal_name="jobs"))
    client.run_query("SAVEPOINT job")
    assert exchange_messages(client, encode_execute("jobs", 1)) == [1]
    if is_fetch_first:
        client.run_query("SAVEPOINT job")
    client.run_query("RELEASE job" if is_control else "ROLLBACK TO job")
    results = exchange_messages(client, encode_execute("jobs"))
    client.run_query("ROLLBACK")
    expected = [2, 3] if is_control or is_fetch_first else ["55000"]
    return [] if results == expected else [f"expected {expected}, got {results}"]


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control, True) + check_server(cluster.urls[0], is_control, False)


support.run_reproduction(reproduce)
