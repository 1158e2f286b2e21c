"""Large statements that are prepared with the SQL command PREPARE do not count against query_memory_mb.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L12 (docs/query-execution.md, Memory: SQL text above 32 KiB counts while it stays prepared)
Expected: 53200, as for the same texts in Parse messages (the control); with query_memory_mb = 512 the RSS stays below 2,000 MB.
Got: The coordinator's RSS passes 4,000 MB, where the script ends it.
Cause: src/coordinator/session/statement/utility_statements.cc:150 creates the inner ParsedStatement without the memory charge of
  the outer one, so the charge ends with the PREPARE statement.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def prepare_statements(url, uses_parse_message):
    connections = [support.connect(url) for _ in range(4)]
    query = f"SELECT id FROM items WHERE 1 IN ({','.join('n' * 50000)})"
    for connection in connections:
        for index in range(150):
            if uses_parse_message:
                result = connection.pgconn.prepare(f"statement_{index}".encode(), query.encode())
            else:
                result = connection.pgconn.exec_(f"PREPARE statement_{index} AS {query}".encode())
            if result.error_message:
                return


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        support.connect(cluster.urls[0]).execute("CREATE TABLE items (id int PRIMARY KEY, n int)")
        return stress_support.find_memory_growth(cluster, lambda: prepare_statements(cluster.urls[0], uses_parse_message=is_control))


support.run_reproduction(reproduce)
