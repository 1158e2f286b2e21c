"""A query of 100 bytes that returns a nested row blocks an event loop for seconds while its result is formatted.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: L14, C10, L12
Expected: The statement ends at statement_timeout or with 54000, and other sessions continue.
Got: SELECT 1 in another session takes 3 s, and an unrelated COMMIT gets 40001 (session expired).
Cause: src/coordinator/session/query/wide_rows.h:12 judges a row by its size in memory (500 kB), not by its text (512 MB), so
  statement_runner.cc:148 formats it on the loop, uncharged. Each level of nesting doubles the quotes.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        character = "x" if is_control else '"'
        query = f"SELECT {'ROW(' * 9}ARRAY[repeat('{character}', 500000)]{')' * 9}"
        return stress_support.find_event_loop_stall(
            cluster, lambda connection: stress_support.try_execute(connection, query), max_latency_s=1.5)


support.run_reproduction(reproduce)
