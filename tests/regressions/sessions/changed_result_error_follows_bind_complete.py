"""After ADD COLUMN, a prepared SELECT * gets its 0A000 at Execute instead of Bind, so postgres.js fails the query instead of preparing it again.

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

import itertools

import support
from clients_support import SYNC, WireConnection, encode_bind, encode_execute, encode_message, encode_parse, list_sqlstates

QUERIES = ["SELECT * FROM accounts", "SELECT * FROM accounts WHERE id = 1 FOR UPDATE", "UPDATE accounts SET id = 2 WHERE id = 1 RETURNING *"]
BEGINNINGS = ["SELECT", "BEGIN", "BEGIN ISOLATION LEVEL READ COMMITTED", "BEGIN ISOLATION LEVEL SERIALIZABLE"]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[1])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY)")
        portal_name = "named" if is_control else ""  # A named portal starts at its Bind.
        cases = itertools.product(QUERIES[:1] if is_control else QUERIES, BEGINNINGS, [False, True])
        for index, (query, beginning, has_describe) in enumerate(cases):
            client = WireConnection(cluster.urls[0])
            client.send_bytes(encode_parse(query, "query") + SYNC)
            client.read_until()
            connection.execute(f"ALTER TABLE accounts ADD COLUMN balance{index} int")
            client.run_query(beginning)
            describe = encode_message(b"D", b"P" + portal_name.encode() + b"\0") if has_describe else b""
            client.send_bytes(encode_bind(statement_name="query", portal_name=portal_name) + describe + encode_execute(portal_name) + SYNC)
            messages = client.read_until()
            message_types = [message_type for message_type, _ in messages]
            if message_types != [b"E", b"Z"] or list_sqlstates(messages) != ["0A000"]:
                violations.append(f"after {beginning}, {query} gave {message_types} with {list_sqlstates(messages)}; expected 0A000 without BindComplete")
            client.run_query("ROLLBACK")
    return violations


support.run_reproduction(reproduce)
