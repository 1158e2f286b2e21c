"""A fetch from a portal with FOR UPDATE ignores a lock_timeout that was set after the portal's first fetch, and waits without a limit.

Severity: hang
Trigger: plain use
Promise: C10
Expected: 55P03 after 100 ms, as in PostgreSQL 15.
Got: the fetch waits until statement_timeout gives 57014, or else until the row's holder ends.
Cause: only a statement's start calls ConfigureLockWaits() (src/coordinator/session/query/query_execution.cc:261). A portal that locks
on demand sends its later requests from RunPortal(), with the lock timeout of the transaction's previous query.
Repeats: 3 of 3 runs; control, which sets lock_timeout before the first fetch, 0 of 1.
"""

import support
from clients_support import SYNC, WireConnection, encode_bind, encode_execute, encode_parse, list_sqlstates


def check_server(url, is_control):
    holder = support.connect(url)
    holder.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)")
    holder.execute("BEGIN; SELECT FROM jobs WHERE id = 2 FOR UPDATE")
    worker = WireConnection(url)
    worker.run_query(f"BEGIN; SET LOCAL statement_timeout = '3s'; SET LOCAL lock_timeout = {100 if is_control else 0}")
    fetch_messages = encode_execute("jobs", row_limit=1) + SYNC
    worker.send_bytes(encode_parse("SELECT id FROM jobs ORDER BY id FOR UPDATE") + encode_bind(portal_name="jobs") + fetch_messages)
    assert list_sqlstates(worker.read_until()) == []
    worker.run_query("SET LOCAL lock_timeout = 100")
    worker.send_bytes(fetch_messages)
    sqlstates = list_sqlstates(worker.read_until())
    return [] if sqlstates == ["55P03"] else [f"the second fetch: expected 55P03, got {sqlstates}"]


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
