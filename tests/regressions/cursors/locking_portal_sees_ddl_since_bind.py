"""A locking portal sees a TRUNCATE that its transaction ran between the Bind and the first Execute.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: Q1
Expected: the TRUNCATE fails with 55006, as in PostgreSQL 15, or the portal returns the rows of its Bind or an error.
Got: the TRUNCATE succeeds, and the portal returns no row.
Cause: a portal that acquires locks starts at its first Execute (StartsAtBind() in src/coordinator/session/protocol/extended_query.cc),
    and is planned again under the catalog of that time.
"""

import support
from clients_support import WireConnection, encode_bind, encode_execute, encode_parse, exchange_messages


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1) as cluster:
        client = WireConnection(cluster.urls[0])
        client.run_query("CREATE TABLE payments (id int PRIMARY KEY, amount int); INSERT INTO payments VALUES (1, 10), (2, 20)")
        for level in ("REPEATABLE READ", "READ COMMITTED"):
            client.run_query(f"BEGIN ISOLATION LEVEL {level}")
            exchange_messages(client, encode_parse("SELECT amount FROM payments ORDER BY id FOR UPDATE") + encode_bind(portal_name="pending"))
            exchange_messages(client, encode_parse("SELECT FROM payments LIMIT 0" if is_control else "TRUNCATE payments")
                              + encode_bind() + encode_execute())
            results = exchange_messages(client, encode_execute("pending"))
            if results not in ([10, 20], ["25P02"], ["55000"]):
                violations.append(f"{level}: expected [10, 20], got {results}")
            client.run_query("ROLLBACK")
    return violations


support.run_reproduction(reproduce)
