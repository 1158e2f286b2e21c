"""Behind waiting DDL, an idle transaction still blocks a writer that holds an advisory lock.

Severity: hang
Trigger: plain use
Promise: G26, D2 (docs/locks.md: a forgotten open transaction blocks the DDL, but not the table)
Expected: the documented lock, check, write transaction continues after the drain timeout of 2 s,
  as a writer without an advisory lock does (the control).
Got: it waits until the idle transaction ends, and keeps its advisory lock meanwhile.
Cause: the fix of ddl/idle_transaction_blocks_table_behind_ddl is incomplete. With any explicit or
  session-level lock, TransactionLocks::WaitForTables() (src/coordinator/transaction/transaction_locks.cc)
  queues for ROW EXCLUSIVE at the manager. The DDL's replacement request precedes that queue, and
  counts as a holder in kAnnounced too.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements


def reproduce(is_control):
    with open_sessions(4) as (_, builder, short, idle, writer):
        execute_each(short, "CREATE TABLE payments (id int PRIMARY KEY, reference int)", "BEGIN", "INSERT INTO payments VALUES (1)")
        start_statements(builder, "CREATE INDEX ON payments (reference)")
        start_statements(idle, "BEGIN", "INSERT INTO payments VALUES (2)")
        start_statements(short, "COMMIT")
        first_query = "SELECT 1" if is_control else "SELECT pg_advisory_xact_lock(42)"
        insert = start_statements(writer, "BEGIN", first_query, "INSERT INTO payments VALUES (3)", "COMMIT")
        return [] if support.wait_until(insert.done, 15) else ["the INSERT still waits after 15 s"]


support.run_reproduction(reproduce)
