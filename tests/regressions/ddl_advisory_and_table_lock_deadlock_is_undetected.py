"""A writer with a session-level advisory lock and a LOCK TABLE holder that requests that lock wait for each other without limit.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: G29, G23, P5 (docs/locks.md lists this cycle as undetected)
Expected: one of the two statements fails with 40P01 or 40001.
Got: both still wait after 10 s.
Cause: src/coordinator/transaction/transaction_locks.cc:78 reports a writer's wait to the manager only if HasExplicitLocks(), which
omits session-level locks, so ClosesCycle() (src/manager/global_lock_table.cc:162) lacks that edge.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements


def reproduce(is_control):
    with open_sessions() as (_, writer, locker):
        writer.execute("CREATE TABLE accounts (id int PRIMARY KEY)")
        execute_each(writer, "BEGIN", "SELECT pg_advisory_xact_lock(1)" if is_control else "SELECT pg_advisory_lock(1)")
        execute_each(locker, "BEGIN", "LOCK TABLE accounts")
        waits = [start_statements(writer, "INSERT INTO accounts VALUES (1)"), start_statements(locker, "SELECT pg_advisory_lock(1)")]
        has_ended = support.wait_until(lambda: any(wait.done() for wait in waits), 10)
        return [] if has_ended else ["both statements still wait after 10 s"]


support.run_reproduction(reproduce)
