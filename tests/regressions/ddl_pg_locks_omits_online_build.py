"""pg_locks shows no lock of an online build, so the session that blocks other DDL cannot be found.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: C14, O29 (docs/locks.md: Finding the holder)
Expected: a row with the build's pid for the table.
Got: no row.
Cause: src/coordinator/session/state/session_state.cc:223-224 lists only the session's own transaction, and the build's locks belong
to others (src/sql/ddl/online_build.cc:163,179).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements


def reproduce(is_control):
    with open_sessions(3) as (_, builder, writer, observer):
        process_id = support.fetch_value(builder, "SELECT pg_backend_pid()")
        execute_each(writer, "CREATE TABLE payments (id int PRIMARY KEY, reference int)", "BEGIN", "INSERT INTO payments VALUES (1, 1)")
        start_statements(builder, *(["BEGIN"] if is_control else []), "CREATE INDEX ON payments (reference)", delay_s=1)
        locks = observer.execute("SELECT pid, mode, granted FROM pg_locks WHERE relation = 'payments'::regclass").fetchall()
        return [] if any(lock[0] == process_id for lock in locks) else [f"pg_locks has no row for pid {process_id}: {locks}"]


support.run_reproduction(reproduce)
