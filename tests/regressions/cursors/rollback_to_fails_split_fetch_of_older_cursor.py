"""ROLLBACK TO fails a suspended FETCH with 55000, although its cursor has locked all rows before the savepoint.

Severity: promise (regression of 8c61fb78)
Trigger: plain use of the extended protocol, with a savepoint between the Bind of FETCH and its first Execute
Promise: Q1, C7; docs/clients.md, Statements and cursors: DECLARE avoids this 55000
Expected: the remaining IDs 2 and 3, as in PostgreSQL 15 and at 7fa759d.
Got: 55000.
Cause: PortalRows::ExtractRows() in src/coordinator/session/state/portal_rows.cc creates its result with LockTiming::kAtStart, and does
  not copy first_safe_serial_number_ from the cursor.
Repeats: 3 of 3 runs; control, with RELEASE, 0 of 1.
"""

import support
from clients_support import WireConnection, encode_bind, encode_execute, encode_parse, exchange_messages


def check_server(url, is_control):
    client = WireConnection(url)
    client.run_query("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2), (3)")
    client.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ")
    client.run_query("DECLARE pending CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE")
    exchange_messages(client, encode_parse("FETCH ALL pending") + encode_bind(portal_name="jobs"))
    client.run_query("SAVEPOINT job")
    assert exchange_messages(client, encode_execute("jobs", 1)) == [1]
    client.run_query("RELEASE job" if is_control else "ROLLBACK TO job")
    results = exchange_messages(client, encode_execute("jobs"))
    return [] if results == [2, 3] else [f"expected [2, 3], got {results}"]


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
