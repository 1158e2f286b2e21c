"""One statement that locks many long keys makes a primary grow by gigabytes outside query_memory_mb.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L12, L7, L14
Expected: 53200 or 54000; with query_memory_mb = 512 the RSS stays below 2,000 MB.
Got: The primary's RSS passes 4,000 MB, where the script ends it. The statement writes no row.
Cause: src/datanode/request_access.cc:313-329 counts 192 bytes for each lock, but not the key that the lock table copies.
  ON CONFLICT keeps its lock on an absent key (write_operators.cc:193) when another index has the conflict.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE requests (id int, token text, PRIMARY KEY (id, token), UNIQUE (id))")
        connection.execute("INSERT INTO requests VALUES (1, 'first')")
        statement = f"""INSERT INTO requests SELECT 1, number || repeat('x', {10 if is_control else 100000})
                        FROM generate_series(1, 50000) number ON CONFLICT DO NOTHING"""
        return stress_support.find_memory_growth(cluster, lambda: stress_support.try_execute(connection, statement))


support.run_reproduction(reproduce)
