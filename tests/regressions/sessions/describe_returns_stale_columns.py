"""Describe of a prepared query returns columns that DDL has changed since its Parse.

Severity: wrong
Trigger: plain use
Promise: C6
Expected: 0A000 after ADD COLUMN, and 42P01 after DROP TABLE, as in PostgreSQL 15.
Got: the old columns. Only Execute reports the error.
Cause: HandleDescribe() (src/coordinator/session/protocol/extended_query.cc) describes the plan of the last execution.
Repeats: every run; the control's DDL keeps the columns.
"""

import support
from clients_support import SYNC, WireConnection, encode_message, encode_parse, list_sqlstates


def check_server(url, is_control):
    administrator = support.connect(url)
    administrator.execute("CREATE TABLE accounts (id int)")
    client = WireConnection(url)
    client.send_bytes(encode_parse("SELECT * FROM accounts", "report") + encode_parse("EXECUTE report", "call") + SYNC)
    client.read_until()
    violations = []
    for change, sqlstate in [("ALTER TABLE accounts ADD fee int", "0A000"), ("DROP TABLE accounts", "42P01")]:
        administrator.execute("CREATE INDEX ON accounts (id)" if is_control else change)
        client.send_bytes(encode_message(b"D", b"Sreport\0") + SYNC + encode_message(b"D", b"Scall\0") + SYNC)
        actual = list_sqlstates(client.read_until() + client.read_until())
        if actual != ([] if is_control else [sqlstate] * 2):
            violations.append(f"after {change}: expected {sqlstate}, got {actual}")
    return violations


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
