"""A portal with LIMIT and FOR UPDATE returns a row that its transaction has inserted since its Bind.

Severity: wrong (also at 7fa759d)
Trigger: plain use of the extended protocol, with another statement between Bind and the first Execute
Promise: Q1
Expected: the IDs 1 and 2, as in PostgreSQL 15.
Got: the IDs 0 and 1. 7dabc7d8 removed this query from cursors/locking_portal_sees_writes_since_bind.py, and no known issue has it.
Cause: StartsAtBind() in src/coordinator/session/protocol/extended_query.cc starts a locking plan only if it has can_lock_on_demand.
Repeats: 3 of 3 runs; control, with SKIP LOCKED, 0 of 1.
"""

import support
from clients_support import WireConnection, encode_bind, encode_execute, encode_parse, exchange_messages


def check_server(url, is_control):
    client = WireConnection(url)
    client.run_query("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2), (3)")
    client.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ")
    query = "SELECT id FROM jobs ORDER BY id LIMIT 2 FOR UPDATE" + (" SKIP LOCKED" if is_control else "")
    exchange_messages(client, encode_parse(query) + encode_bind(portal_name="jobs"))
    client.run_query("INSERT INTO jobs VALUES (0)")
    results = exchange_messages(client, encode_execute("jobs"))
    return [] if results == [1, 2] else [f"expected [1, 2], got {results}"]


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
