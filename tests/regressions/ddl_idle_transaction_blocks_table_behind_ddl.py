"""One idle transaction blocks all writers of a table, if it began to write while a DDL statement was waiting for another writer.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: G26, D2 (docs/locks.md: a forgotten open transaction blocks the DDL, but not the table)
Expected: the INSERT of another row finishes.
Got: it still waits after 10 s.
Cause: src/manager/global_lock_table.cc:187-190 moves from kAnnounced to kDraining once, and never back. The draining request stops
new writers and waits without limit for those that began under kAnnounced (src/coordinator/transaction/implicit_locks.cc:39-53).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements


def reproduce(is_control):
    with open_sessions(4) as (_, builder, short, idle, writer):
        execute_each(short, "CREATE TABLE payments (id int PRIMARY KEY, reference int)", "BEGIN", "INSERT INTO payments VALUES (1)")
        steps = [(builder, "CREATE INDEX ON payments (reference)"), (idle, "BEGIN", "INSERT INTO payments VALUES (2)")]
        for step in reversed(steps) if is_control else steps:
            start_statements(*step)
        start_statements(short, "COMMIT")
        insert = start_statements(writer, "INSERT INTO payments VALUES (3)")
        return [] if support.wait_until(insert.done, 10) else ["the INSERT still waits after 10 s"]


support.run_reproduction(reproduce)
