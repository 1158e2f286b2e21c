"""A jsonb literal of 20 kB with huge exponents blocks an event loop for seconds and aborts other clients' transactions.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: L14, C10, P5
Expected: The statement ends at statement_timeout, and other sessions continue.
Got: With statement_timeout = 1 s, SELECT 1 in another session takes 13 s, and an unrelated COMMIT gets 40001 (session expired).
Cause: src/sql/types/json_parser.cc:53-55 expands each number to its digits (7 ms each), and the binder converts literals outside any
  computation, so AddWork() cannot preempt it. docs/query-execution.md admits this; CHANGELOG.md promises the opposite.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        members = ",".join(['"a":1e000001' if is_control else '"a":1e131071'] * 1500)
        query = f"SELECT jsonb_typeof('{{{members}}}'::jsonb)"
        return stress_support.find_event_loop_stall(cluster, lambda connection: stress_support.try_execute(connection, query))


support.run_reproduction(reproduce)
