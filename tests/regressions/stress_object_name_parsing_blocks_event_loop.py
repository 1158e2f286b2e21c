"""A 70-byte call of to_regtype() blocks an event loop for seconds and takes gigabytes outside query_memory_mb.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: L14, L12, C10
Expected: An error within statement_timeout, while other sessions continue; with query_memory_mb = 512 the RSS stays below 2,000 MB.
Got: SELECT 1 in another session takes 3.8 s, an unrelated COMMIT gets 40001, and the coordinator's RSS reaches 2,140 MB.
Cause: src/sql/catalog/catalog_functions.cc:21 passes up to 16 MiB of a value to the SQL parser, without the charge of
  statement_cache.cc:33. Coordinator-only functions never leave the loop (src/sql/functions/call_cost.cc:108). All reg* casts do this.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        query = f"SELECT to_regtype('int in (' || repeat('1,', {8 if is_control else 8000000}) || '1)')"
        violations = stress_support.find_event_loop_stall(
            cluster, lambda connection: stress_support.try_execute(connection, query), max_latency_s=2.0)
        return violations + stress_support.find_oversized_nodes(cluster, 2000)


support.run_reproduction(reproduce)
