"""A query of 100 bytes that casts a nested row to text makes a data node allocate many gigabytes.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L8, L12, L14
Expected: 54000 at 256 MiB, or 53200; with query_memory_mb = 512 the RSS stays below 2,000 MB.
Got: The primary's RSS passes 4,000 MB, where the script ends it.
Cause: src/sql/types/container_text.cc:121-135,170-198 formats rows and arrays into an uncharged std::string without a size check, and
  each level doubles the quotes. casts.cc:189 checks only the finished text. json_builders.cc:21 and statement_runner.cc:33 do the same.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
        connection.execute("INSERT INTO notes VALUES (1, repeat(%s, 10000000))", ["x" if is_control else '"'])
        query = f"SELECT sum(length({'ROW(' * 9}body{')' * 9}::text)) FROM notes"
        return stress_support.find_memory_growth(cluster, lambda: stress_support.try_execute(connection, query))


support.run_reproduction(reproduce)
