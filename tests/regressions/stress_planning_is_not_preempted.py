"""Planning a 22-byte query on nested join views blocks an event loop, ignores statement_timeout and aborts other transactions.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: L14, L5, C10, P5
Expected: 57014 after 1 s, or 54001; other sessions continue. docs/query-execution.md gives tens of milliseconds or more for planning.
Got: SELECT 1 in another session takes 38 s, and an unrelated COMMIT gets 40001 (session expired).
Cause: src/coordinator/session/query/query_execution.cc:110-114 plans on the event loop unless the text has 256 KiB, whatever the views
  expand to, and the planner has no checkpoint. A stack sample was in src/sql/planner/join_ordering.cc:286.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator.execute("CREATE TABLE level_0 (id int)")
        for level in range(12):
            stress_support.try_execute(administrator, f"""
                CREATE VIEW level_{level + 1} AS SELECT x.id FROM level_{level} x, level_{level} y WHERE x.id = y.id""")
        query = f"SELECT * FROM level_{4 if is_control else 12}"
        return stress_support.find_event_loop_stall(cluster, lambda connection: stress_support.try_execute(connection, query))


support.run_reproduction(reproduce)
