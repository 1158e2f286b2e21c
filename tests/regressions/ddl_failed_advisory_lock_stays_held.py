"""pg_advisory_lock() fails with 40001 but keeps the lock, so it is still held after the client's retry and its unlock.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: G25, Q1
Expected: after one successful lock and one unlock, another session gets the lock.
Got: pg_try_advisory_lock() returns false in the other session.
Cause: src/coordinator/session/statement/lock_statements.cc:70 counts the lock, and the refresh at line 88 can fail afterwards
(src/coordinator/session/state/transaction_block.cc:180) without releasing it.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, try_execute


def reproduce(is_control):
    with open_sessions() as (_, migration, other):
        execute_each(migration, "BEGIN", "CREATE TABLE versions (id int)")
        if not is_control:
            other.execute("CREATE TABLE unrelated (id int)")
        if try_execute(migration, "SELECT pg_advisory_lock(1)"):
            execute_each(migration, "ROLLBACK", "BEGIN", "CREATE TABLE versions (id int)", "SELECT pg_advisory_lock(1)")
        try_execute(migration, "COMMIT")
        migration.execute("SELECT pg_advisory_unlock(1)")
        is_free = support.wait_until(lambda: support.fetch_value(other, "SELECT pg_try_advisory_lock(1)"), 2)
        return [] if is_free else ["advisory lock 1 is held after one successful lock and one unlock"]


support.run_reproduction(reproduce)
