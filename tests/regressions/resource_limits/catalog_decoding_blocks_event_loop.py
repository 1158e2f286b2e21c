"""One commit of 16 MB of definitions blocks the event loops of another coordinator for seconds, which can abort their transactions.

Severity: hang
Trigger: plain use
Promise: L14 (docs/query-execution.md allows "tens of milliseconds or more" for this step)
Expected: a session of the other coordinator waits less than MAX_LATENCY_S, and an unrelated open transaction commits.
Got: the session waits 2 to 7 s (2.9 s of CPU time). Beyond 2 s the coordinator's manager session expires, and the COMMIT gets 40001.
Cause: Catalog::Decode() (src/sql/catalog/catalog.cc) has no checkpoint, and each loop calls it within 1 s of the commit. A NULL
  element of an array takes one byte, so the limit of 16 MiB per commit admits 16 million of them.
Repeats: 6 of 6 runs; control 0 of 1.
"""

import time

import stress_support
import support

ELEMENT_COUNT = 100_000
TABLE_COUNT = 165
MAX_LATENCY_S = 1.5


def reproduce(is_control):
    with support.start_cluster(group_count=1, event_loop_count=1) as cluster:
        connection, writer, reader = (support.connect(cluster.urls[index]) for index in (0, 1, 1))
        elements = ",".join(["NULL"] * (1 if is_control else ELEMENT_COUNT))
        connection.execute(f"CREATE TABLE template (amount numeric CHECK (amount <> ALL ('{{{elements}}}')))")
        writer.execute("CREATE TABLE unrelated_rows (id int)")
        writer.execute("BEGIN; INSERT INTO unrelated_rows VALUES (1)")
        probe = stress_support.LatencyProbe(cluster.urls[1], "SHOW timezone")
        probe.start()
        violations = []
        statements = ";".join(f"CREATE TABLE table_{index} (LIKE template INCLUDING ALL)" for index in range(TABLE_COUNT))
        if error := stress_support.try_execute(connection, statements):
            violations.append(f"CREATE TABLE failed with {error.sqlstate}: {error}")
        stress_support.try_execute(reader, "SELECT count(*) FROM unrelated_rows")
        time.sleep(0.5)
        if probe.max_latency_s > MAX_LATENCY_S:
            violations.append(f"SHOW on the other coordinator took {probe.max_latency_s:.1f} s")
        if error := stress_support.try_execute(writer, "COMMIT"):
            violations.append(f"COMMIT of an unrelated transaction failed with {error.sqlstate}: {error}")
        return violations


support.run_reproduction(reproduce)
