"""After a large statement has timed out and its client has left, other sessions cannot read any row above 512 KiB.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: L14, C10, C9
Expected: The canceled statement stops using the coordinator, and a row of 600 kB is returned at once.
Got: The SELECT by primary key reaches its statement_timeout of 30 s, while the coordinator uses a full core.
Cause: src/coordinator/session/host/background_thread.h:23-33 runs jobs on one thread and cannot cancel them. Planning of texts from
  256 KiB (query_execution.cc:29) and the formatting of wide rows (wide_rows.h:27) wait in that queue.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        reader = support.connect(cluster.urls[0])
        reader.execute("CREATE TABLE documents (id int PRIMARY KEY, body text); INSERT INTO documents VALUES (1, repeat('x', 600000))")
        with support.connect(cluster.urls[0]) as connection:
            connection.execute("SET statement_timeout = '1s'")
            members = ",".join(['"a":1e000001' if is_control else '"a":1e131071'] * 1000)
            stress_support.try_execute(connection, "SELECT " + ", ".join([f"jsonb_typeof('{{{members}}}')"] * 25))
        reader.execute("SET statement_timeout = '30s'")
        error = stress_support.try_execute(reader, "SELECT body FROM documents WHERE id = 1")
        return [f"reading one row of 600 kB did not finish within 30 s: {error}"] if error else []


support.run_reproduction(reproduce)
