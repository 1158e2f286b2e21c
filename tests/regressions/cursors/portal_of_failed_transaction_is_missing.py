"""In a failed transaction, Execute and Describe of one of its portals give 34000 instead of 25P02.

Severity: wrong error
Trigger: plain use
Promise: C1
Expected: 25P02, as in PostgreSQL 15, which tells the client to roll back.
Got: 34000, portal does not exist.
Cause: the error has closed the portal, and HandleExecute() (src/coordinator/session/protocol/extended_query.cc) looks it up first.
Repeats: every run; the control has no error.
"""

import support
from clients_support import SYNC, WireConnection, encode_bind, encode_execute, encode_message, encode_parse, list_sqlstates


def check_server(url, is_control):
    client = WireConnection(url)
    client.run_query("BEGIN")
    client.send_bytes(encode_parse("SELECT 1") + encode_bind(portal_name="report") + SYNC)
    client.read_until()
    client.run_query("SELECT 1" if is_control else "SELECT 1 / 0")
    client.send_bytes(encode_execute("report") + SYNC + encode_message(b"D", b"Preport\0") + SYNC)
    actual = list_sqlstates(client.read_until() + client.read_until())
    client.run_query("ROLLBACK")
    client.send_bytes(encode_execute("report") + SYNC)
    actual += list_sqlstates(client.read_until())
    expected = ["34000"] if is_control else ["25P02", "25P02", "34000"]
    return [] if actual == expected else [f"expected {expected}, got {actual}"]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
