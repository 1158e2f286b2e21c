"""A transaction's first query misses a commit that was acknowledged before it, if LOCK TABLE or SET CONSTRAINTS came earlier.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: P1, Q1 (docs/locks.md: the first query fixes the snapshot, and LOCK TABLE is no query)
Expected: 1 row, as in PostgreSQL under REPEATABLE READ.
Got: 0 rows.
Cause: these statements take the snapshot (src/coordinator/session/statement/utility_statements.cc:333,340), and the first query
renews an unused one only after a wait (src/coordinator/session/statement/statement_runner.cc:111-116).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import contextlib

import psycopg

import support
from ddl_support import execute_each, open_sessions


def reproduce(is_control):
    with open_sessions() as (_, reader, writer):
        writer.execute("CREATE TABLE jobs (id int); CREATE TABLE payments (id int)")
        violations = []
        for payment_id, statement in enumerate(["LOCK TABLE jobs", "SET CONSTRAINTS ALL DEFERRED"]):
            execute_each(reader, "BEGIN", *([] if is_control else [statement]))
            writer.execute(f"INSERT INTO payments VALUES ({payment_id})")
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                if not reader.execute(f"SELECT 1 FROM payments WHERE id = {payment_id}").rowcount:
                    violations.append(f"the first query after {statement} misses an acknowledged row")
            reader.execute("ROLLBACK")
        return violations


support.run_reproduction(reproduce)
