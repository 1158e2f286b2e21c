"""pg_try_advisory_xact_lock() returns false for a lock whose holder's ROLLBACK was acknowledged before.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: G25, Q1
Expected: true, as no transaction holds the lock.
Got: false in some of 1,000 attempts.
Cause: src/coordinator/transaction/distributed_transaction.cc:343 only queues the abort for the manager, and ROLLBACK completes at
once, so the request of another event loop can reach the manager first.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions


def reproduce(is_control):
    with open_sessions() as (_, holder, other):
        refusal_count = 0
        for key in range(1000):
            execute_each(other, "BEGIN", "SELECT 1")
            execute_each(holder, "BEGIN", f"SELECT pg_advisory_xact_lock({key})", "COMMIT" if is_control else "ROLLBACK")
            refusal_count += not support.fetch_value(other, f"SELECT pg_try_advisory_xact_lock({key})")
            other.execute("COMMIT")
        return [f"{refusal_count} of 1000 free locks were refused"] if refusal_count else []


support.run_reproduction(reproduce)
