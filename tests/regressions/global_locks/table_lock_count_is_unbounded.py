"""The sessions of an event loop can lock any number of tables, although all these locks are copied into single messages.

Severity: crash
Trigger: plain use
Promise: L14
Expected: a LOCK TABLE beyond the documented limit fails with 53200, the earlier locks remain, and their release makes room again.
Got: no limit applies.
Cause: TransactionLocks::Acquire() limits the number of requests, but one request has any number of tables.
Repeats: 1 of 1 runs; control 0 of 1.
"""

import stress_support
import support

TABLE_COUNT = 4096
MAX_LOCK_COUNT = 262_144


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        names = [f"table_{index}" for index in range(TABLE_COUNT)]
        connection = support.connect(cluster.urls[0])
        connection.execute(";".join(f"CREATE TABLE {name} (id int)" for name in names))
        query = f"BEGIN; LOCK TABLE {','.join(names)} IN SHARE MODE"
        holders = [support.connect(cluster.urls[0]) for _ in range(MAX_LOCK_COUNT // TABLE_COUNT)]
        for holder in holders:
            holder.execute(query)
        violations = []
        if not is_control:
            error = stress_support.try_execute(connection, query)
            if error is None or error.sqlstate != "53200":
                violations.append(f"LOCK TABLE beyond {MAX_LOCK_COUNT} locks gave {error}; expected 53200")
            connection.execute("ROLLBACK")
        holders.pop().execute("COMMIT")
        for client, text in [(connection, query), *((holder, "COMMIT") for holder in holders)]:
            if error := stress_support.try_execute(client, text):
                violations.append(f"{text[:20]} within the limit failed with {error.sqlstate}: {error}")
        return violations


support.run_reproduction(reproduce)
