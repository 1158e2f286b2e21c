"""One ALTER TABLE with thousands of actions makes the coordinator grow by gigabytes outside query_memory_mb.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L12, L4, L14
Expected: The statement succeeds or fails with 53200; with query_memory_mb = 512 the RSS stays below 2,000 MB.
Got: The coordinator's RSS passes 4,000 MB, where the script ends it.
Cause: src/sql/ddl/ddl_editor.cc:48 retains every replaced version of a definition until the statement ends, without a charge. Each
  action stores the whole table, so the memory is the action count times the definition's size.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support

COLUMN_COUNT = 1500


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(f"CREATE TABLE wide ({', '.join(f'column_{index} int' for index in range(COLUMN_COUNT))})")
        actions = [f"ALTER column_{index % COLUMN_COUNT} SET DEFAULT 0" for index in range(10 if is_control else 12000)]
        statement = f"ALTER TABLE wide {', '.join(actions)}"
        return stress_support.find_memory_growth(cluster, lambda: stress_support.try_execute(connection, statement))


support.run_reproduction(reproduce)
