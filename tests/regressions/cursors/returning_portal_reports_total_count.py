"""The command tag of a RETURNING portal that is read in several Executes counts all rows, not those of the last Execute.

Severity: wrong
Trigger: plain use
Promise: C1
Expected: `UPDATE 1` after two of three rows were fetched earlier, and then `UPDATE 0`, as in PostgreSQL 15.
Got: `UPDATE 3` both times.
Cause: GetCompletion() (src/coordinator/session/statement/statement_runner.cc) always reports the execution's affected row count.
Repeats: every run; the control has one Execute.
"""

import support
from clients_support import SYNC, WireConnection, encode_bind, encode_execute, encode_parse


def check_server(url, is_control):
    client = WireConnection(url)
    client.run_query("CREATE TABLE accounts AS SELECT generate_series(1, 3) AS id, 0 AS balance")
    executes = encode_execute() if is_control else encode_execute(row_limit=2) * 3
    client.send_bytes(encode_parse("UPDATE accounts SET balance = 1 RETURNING id") + encode_bind() + executes + SYNC)
    actual = [body[:-1].decode() for message_type, body in client.read_until() if message_type == b"C"]
    expected = ["UPDATE 3"] if is_control else ["UPDATE 1", "UPDATE 0"]
    return [] if actual == expected else [f"expected {expected}, got {actual}"]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
