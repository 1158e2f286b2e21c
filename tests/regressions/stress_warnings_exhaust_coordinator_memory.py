"""A query that raises a warning for each row makes the coordinator grow without a bound.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L12, L18, L14
Expected: The warnings are sent as they arise, or the query fails with 53200; with query_memory_mb = 512 the RSS stays below 2,000 MB.
Got: The coordinator's RSS passes 4,000 MB, where the script ends it.
Cause: src/coordinator/session/state/session_state.cc:132-135 appends each notice to the output buffer, which is not charged and is
  drained only between result rows. Callers per row: lock_statements.cc:97, session_functions.cc:130.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("SET statement_timeout = '60s'")
        if is_control:
            connection.execute("SET client_min_messages = error")
        query = "SELECT count(pg_advisory_unlock(lock_key)) FROM generate_series(1, 60000000) lock_key"
        return stress_support.find_memory_growth(cluster, lambda: stress_support.try_execute(connection, query))


support.run_reproduction(reproduce)
