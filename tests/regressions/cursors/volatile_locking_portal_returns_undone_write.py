"""A locking portal with clock_timestamp() in its condition returns a value that ROLLBACK TO has undone, and omits a restored row.

Severity: wrong (regression: 7fa759d gives 55000)
Trigger: plain use of the extended protocol: Bind, SAVEPOINT, a write, the first Execute, ROLLBACK TO, Execute
Promise: Q1; docs/clients.md, Statements and cursors
Expected: the amounts 20 and 30, as in PostgreSQL 15, or 55000.
Got: 20 and 999 after an undone UPDATE, and only 20 after an undone DELETE.
Cause: since e7e18723, a volatile condition has can_lock_on_demand without can_defer_locks (src/sql/planner/planner.cc). The portal
  starts at its first Execute, so it reads the savepoint's writes (cursors/limited_locking_portal_sees_writes_since_bind.py). But it
  locks on demand, so ROLLBACK TO no longer fails it, and it returns the rows that it has buffered.
Repeats: 3 of 3 runs; control, with now(), 0 of 1; 7fa759d 0 of 1.
"""

import support
from clients_support import WireConnection, encode_bind, encode_execute, encode_parse, exchange_messages


def check_server(url, is_control):
    client = WireConnection(url)
    client.run_query("CREATE TABLE payments (id int PRIMARY KEY, amount int, due timestamptz)")
    client.run_query("INSERT INTO payments SELECT id, 10 * id, '2020-01-01' FROM generate_series(1, 3) id")
    query = f"SELECT amount FROM payments WHERE due <= {'now' if is_control else 'clock_timestamp'}() ORDER BY id FOR UPDATE"
    violations = []
    for statement in ("UPDATE payments SET amount = 999 WHERE id = 3", "DELETE FROM payments WHERE id = 3"):
        client.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ")
        exchange_messages(client, encode_parse(query) + encode_bind(portal_name="pending"))
        client.run_query(f"SAVEPOINT attempt; {statement}")
        assert exchange_messages(client, encode_execute("pending", 1)) == [10]
        client.run_query("ROLLBACK TO attempt")
        results = exchange_messages(client, encode_execute("pending"))
        if results not in ([20, 30], ["55000"]):
            violations.append(f"expected [20, 30], got {results} after the rollback of {statement}")
        client.run_query("ROLLBACK")
    return violations


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
