"""With a large schema, a query on information_schema.columns for one table blocks an event loop and takes gigabytes.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: L14, L12, C10
Expected: The query ends at statement_timeout or with 53200, other sessions continue, and the RSS stays below 2,000 MB.
Got: With 3 million columns, the coordinator's RSS reaches 3,070 MB, and an unrelated COMMIT gets 40001 (session expired).
Cause: src/sql/system_catalog/system_catalog.cc:92-97 builds all rows of a system table in one step on the loop, before any filter,
  and the row vectors are not charged.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator.execute(f"CREATE TABLE template ({', '.join(f'c{index} int' for index in range(1500))})")
        for batch_index in range(20):
            administrator.execute("; ".join(f"CREATE TABLE table_{batch_index}_{index} (LIKE template)" for index in range(100)))
        query = f"SELECT count(*) FROM information_schema.{'tables' if is_control else 'columns'} WHERE table_name = 'template'"
        violations = stress_support.find_event_loop_stall(cluster, lambda connection: stress_support.try_execute(connection, query))
        return violations + stress_support.find_oversized_nodes(cluster, 2000)


support.run_reproduction(reproduce)
