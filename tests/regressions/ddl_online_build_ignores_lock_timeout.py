"""An online CREATE UNIQUE INDEX waits for an open transaction's row without limit, although lock_timeout is set.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: C10, G25
Expected: 55P03 about 2 s after the wait begins, as when the build waits for that transaction's table lock.
Got: it still waits after 10 s.
Cause: ValidateBuild() (src/sql/ddl/online_build.cc:83-93) runs in transactions of its own, and only LockTables()
(src/sql/ddl/ddl_steps.cc:59) calls SetLockTimeout().
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements


def reproduce(is_control):
    with open_sessions(4) as (_, builder, first, second, third):
        builder.execute("CREATE TABLE payments (id int PRIMARY KEY, reference int);"
                        "INSERT INTO payments SELECT n, n FROM generate_series(1, 50000) n; SET lock_timeout = '2s'")
        # The third transaction waits for the build's first step, and writes before the build reaches its row.
        execute_each(first, "BEGIN", "DELETE FROM payments WHERE id = 0")
        build = start_statements(builder, "CREATE UNIQUE INDEX ON payments (reference)")
        start_statements(second, "BEGIN", "DELETE FROM payments WHERE id = 0")
        start_statements(first, "ROLLBACK")
        start_statements(third, "BEGIN", f"DELETE FROM payments WHERE id = {0 if is_control else 50000}")
        second.execute("ROLLBACK")
        return [] if support.wait_until(build.done, 10) else ["the build still waits after 10 s, with lock_timeout = 2 s"]


support.run_reproduction(reproduce)
