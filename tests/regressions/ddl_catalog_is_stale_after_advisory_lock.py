"""After a migration's advisory lock, the table that the previous holder created is missing from the catalog and gives 42P01.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: G28
Expected: both reads see the previous holder's commit, or get 40001.
Got: information_schema.tables has no such row, and SELECT from the table fails with 42P01.
Cause: src/coordinator/transaction/transaction_locks.cc:44-69 compares any_change_version with the snapshot only for accesses to user
tables. Name resolution and system tables have no such check. Any earlier query, even one without a table, fixes the snapshot.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import contextlib

import psycopg

import support
from ddl_support import execute_each, open_sessions, start_statements, try_execute


def reproduce(is_control):
    with open_sessions() as (_, holder, waiter):
        execute_each(holder, "BEGIN", "SELECT pg_advisory_xact_lock(1)", "CREATE TABLE versions (id int)")
        lock = start_statements(waiter, "BEGIN", *([] if is_control else ["SELECT current_schema()"]), "SELECT pg_advisory_xact_lock(1)")
        holder.execute("COMMIT")
        if lock.result(30):
            return []
        violations = []
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            if not waiter.execute("SELECT 1 FROM information_schema.tables WHERE table_name = 'versions'").rowcount:
                violations.append("information_schema.tables lacks table versions")
            if try_execute(waiter, "SELECT * FROM versions") == "42P01":
                violations.append("SELECT from table versions failed with 42P01")
        return violations


support.run_reproduction(reproduce)
