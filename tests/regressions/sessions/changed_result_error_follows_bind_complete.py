"""After ADD COLUMN, a prepared SELECT * gets its 0A000 at Execute instead of Bind, so postgres.js fails the query instead of preparing it again.

Open: see the known issues in README.md.
Severity: needless failure
Trigger: plain use
Promise: C6; clients.md: any PostgreSQL client connects, and a changed result fails with 0A000 as in PostgreSQL.
Expected: ErrorResponse in place of BindComplete, as in PostgreSQL. postgres.js 4.4 repeats a statement only if it was not bound, because it then
  cannot have run.
Got: BindComplete and then the error, so the application's query fails with "cached plan must not change result type" after a migration. It succeeds
  on PostgreSQL.
Cause: Session::HandleBind() in src/coordinator/session/protocol/extended_query.cc writes BindComplete without refreshing the plan if the portal's
  Execute is next, or if the plan acquires locks.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from clients_support import SYNC, WireConnection, encode_bind, encode_execute, encode_parse, list_sqlstates


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY)")
        client = WireConnection(cluster.urls[0])
        client.send_bytes(encode_parse("SELECT * FROM accounts", "query") + SYNC)
        client.read_until()
        connection.execute("ALTER TABLE accounts ADD COLUMN balance int")
        portal_name = "named" if is_control else ""  # A named portal starts at its Bind.
        client.send_bytes(encode_bind(statement_name="query", portal_name=portal_name) + encode_execute(portal_name) + SYNC)
        messages = client.read_until()
        message_types = [message_type for message_type, _ in messages]
        if message_types == [b"E", b"Z"] and list_sqlstates(messages) == ["0A000"]:
            return []
        return [f"Bind and Execute gave the messages {message_types} with {list_sqlstates(messages)}; expected 0A000 without BindComplete"]


support.run_reproduction(reproduce)
