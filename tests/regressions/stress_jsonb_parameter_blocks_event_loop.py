"""A 13 kB JSON document that is bound as a jsonb parameter blocks an event loop for seconds and aborts other transactions.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: L14, C10, P5
Expected: 57014 after 1 s, as for the same document in COPY; other sessions continue.
Got: SELECT 1 in another session takes 10 s, and an unrelated COMMIT gets 40001 (session expired). The SQL text is a plain INSERT.
Cause: src/coordinator/session/query/value_formats.h:33 parses a value below 64 KiB on the loop, and Bind runs outside any computation,
  so the checkpoints of json_parser.cc:41 have no effect. A fix for literals in the binder does not cover this path.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        support.connect(cluster.urls[0]).execute("CREATE TABLE payments (id int PRIMARY KEY, metadata jsonb)")
        document = "{" + ",".join(['"a":1e000001' if is_control else '"a":1e131071'] * 1000) + "}"
        return stress_support.find_event_loop_stall(
            cluster, lambda connection: stress_support.try_execute(connection, "INSERT INTO payments VALUES (1, %s)", [document]))


support.run_reproduction(reproduce)
