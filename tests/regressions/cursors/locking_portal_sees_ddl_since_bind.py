"""A locking portal sees a TRUNCATE that its transaction ran between the Bind and the first Execute.

Severity: wrong
Trigger: rare use
Promise: Q1
Expected: the portal returns the rows of its Bind, as docs/clients.md says of a cursor. PostgreSQL 15 refuses the TRUNCATE with 55006.
Got: the TRUNCATE succeeds, and the portal returns no row.
Cause: a portal that acquires locks starts at its first Execute (StartsAtBind() in src/coordinator/session/protocol/extended_query.cc),
    and was planned again under the catalog of that time.
"""

import itertools

import support
from clients_support import WireConnection, encode_bind, encode_execute, encode_parse, exchange_messages, list_sqlstates

LEVELS = ("REPEATABLE READ", "READ COMMITTED", "SERIALIZABLE")
SETUP = "CREATE TABLE payments (id int PRIMARY KEY, amount int); INSERT INTO payments VALUES (1, 10), (2, 20)"
UPDATE = "UPDATE payments SET amount = 21 WHERE id = 2"
# The statements between the Bind and the Execute, and the expected amounts.
CASES = [("TRUNCATE payments", [10, 20]), ("TRUNCATE payments; INSERT INTO payments VALUES (1, 11)", [10, 20]), ("DROP TABLE payments", [10, 20]),
         ("ALTER TABLE payments DROP amount", [10, 20]), ("ALTER TABLE payments ALTER amount TYPE text USING 'x'", [10, 20]),
         ("DO 'BEGIN TRUNCATE payments; END'", [10, 20]), ("SAVEPOINT s; TRUNCATE payments; ROLLBACK TO s", [10, 20]),
         (f"{UPDATE}; CREATE INDEX ON payments (amount)", [10]), (f"COMMENT ON TABLE payments IS 'x'; {UPDATE}", [10])]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1) as cluster:
        client = WireConnection(cluster.urls[0])
        for level, row_limit, (statements, expected) in itertools.product(LEVELS, (0, 5), [("SELECT", [10, 20])] if is_control else CASES):
            client.run_query(f"DROP TABLE IF EXISTS payments; {SETUP}")
            client.run_query(f"BEGIN ISOLATION LEVEL {level}")
            exchange_messages(client, encode_parse("SELECT amount FROM payments ORDER BY id FOR UPDATE") + encode_bind(portal_name="pending"))
            client.run_query(statements)
            results = exchange_messages(client, encode_execute("pending", row_limit)) + list_sqlstates(client.run_query("COMMIT"))
            if results != expected:
                violations.append(f"{level}, after {statements}: expected {expected}, got {results}")
    return violations


support.run_reproduction(reproduce)
