"""A bound locking query selects other rows, or fails, if its transaction renames the label of an enum parameter before the first Execute.

Severity: wrong
Trigger: rare use
Promise: Q1
Expected: the row that the parameter denoted at the Bind, as in PostgreSQL.
Got: another row after an exchange of two labels, and 22P02 after a plain renaming.
Cause: the portal's `enum_inputs` were converted at its start under the transaction's current catalog, not under that of PinBindCatalog().
"""

import support
from clients_support import WireConnection, encode_bind, encode_execute, encode_parse, exchange_messages

SETUP = "CREATE TYPE state AS ENUM ('open', 'closed'); CREATE TABLE tickets (id int PRIMARY KEY, state state); INSERT INTO tickets VALUES (1, 'open'), (2, 'closed')"
RENAMING = "ALTER TYPE state RENAME VALUE 'open' TO 'new'"
CASES = [RENAMING, f"{RENAMING}; ALTER TYPE state RENAME VALUE 'closed' TO 'open'"]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1) as cluster:
        client = WireConnection(cluster.urls[0])
        client.run_query(SETUP)
        for ddl in ["COMMENT ON TABLE tickets IS 'x'"] if is_control else CASES:
            client.run_query("BEGIN")
            exchange_messages(client, encode_parse("SELECT id FROM tickets WHERE state = $1 FOR UPDATE") + encode_bind([b"open"], portal_name="pending"))
            client.run_query(ddl)
            if (results := exchange_messages(client, encode_execute("pending"))) != [1]:
                violations.append(f"after {ddl}: expected [1], got {results}")
            client.run_query("ROLLBACK")
    return violations


support.run_reproduction(reproduce)
