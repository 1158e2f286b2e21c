"""The unnamed portal returns writes that were made between its Bind and its Execute.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: the balance at the time of Bind, as in PostgreSQL 15 and as from a named portal (the control).
Got: the balance after a later UPDATE of the same transaction, or after a later commit of another session.
Cause: Session::HandleBind() (src/coordinator/session/protocol/extended_query.cc) starts only named portals. The unnamed one takes
  its command ID, and the transaction's first snapshot, at Execute.
Repeats: 4 of 4 runs; control 0 of 1.
"""

import support
from clients_support import SYNC, WireConnection, encode_bind, encode_execute, encode_parse, list_sqlstates

UPDATE = "UPDATE accounts SET balance = 200"


def exchange_messages(client, data):
    """Returns the value of each DataRow with one column, followed by each SQLSTATE."""
    client.send_bytes(data + SYNC)
    messages = client.read_until()
    return [body[6:].decode() for message_type, body in messages if message_type == b"D"] + list_sqlstates(messages)


def check_portal(url, portal_name):
    violations = []
    connection, client = support.connect(url), WireConnection(url)
    connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)")
    for writer in ("the same transaction", "another session"):
        client.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ")
        results = exchange_messages(client, encode_parse("SELECT balance FROM accounts") + encode_bind(portal_name=portal_name))
        if writer == "another session":
            connection.execute(UPDATE)
        else:
            results += exchange_messages(client, encode_parse(UPDATE, "update") + encode_bind((), "update", "update") + encode_execute("update"))
        results += exchange_messages(client, encode_execute(portal_name))
        client.run_query("ROLLBACK")
        if results != ["100"]:
            violations.append(f"after an UPDATE by {writer}, the portal returned {results}; expected 100")
    return violations


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        return check_portal(cluster.urls[0], "report" if is_control else "")


support.run_reproduction(reproduce)
