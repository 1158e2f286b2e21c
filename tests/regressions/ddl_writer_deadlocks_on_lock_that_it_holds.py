"""While DDL waits for a writer, that writer's LOCK TABLE in the mode that it already holds fails with 40P01.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: G26, Q1
Expected: ROW EXCLUSIVE is granted at once to a transaction that has written the table, as in PostgreSQL.
Got: 40P01.
Cause: an announced request counts as a holder in MustWait() (src/manager/global_lock_table.cc:158), also for the writer that it
waits for. src/coordinator/transaction/transaction_locks.cc:111 does not treat the write's implicit lock as held.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements, try_execute


def reproduce(is_control):
    with open_sessions() as (_, writer, migration):
        execute_each(writer, "CREATE TABLE accounts (id int PRIMARY KEY)", "BEGIN", "INSERT INTO accounts VALUES (1)")
        if not is_control:
            start_statements(migration, "ALTER TABLE accounts ADD note text")
        sqlstate = try_execute(writer, "LOCK TABLE accounts IN ROW EXCLUSIVE MODE", "COMMIT")
        return [f"the writer failed with {sqlstate}"] if sqlstate else []


support.run_reproduction(reproduce)
