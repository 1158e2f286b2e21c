"""A few sessions that prepare statements within the per-session limits make the coordinator grow by gigabytes.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L12, L2
Expected: 53200 or 54000; with query_memory_mb = 512 the RSS stays below 2,000 MB.
Got: The coordinator's RSS passes 4,000 MB, where the script ends it. The control's texts of 33 kB are charged and get 53200.
Cause: src/coordinator/session/cache/statement_cache.cc:37 does not charge a text of up to 32 KiB because the cache bounds it, but a
  prepared statement keeps its tree and plan after eviction. prepared_statements.cc:30 counts only the text: 16 MiB per session.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def prepare_statements(url, item_count):
    connections = [support.connect(url) for _ in range(4)]
    for session_index, connection in enumerate(connections):
        for index in range(450):
            query = f"SELECT {session_index}, {index} FROM items WHERE 1 IN ({','.join('n' * item_count)})"
            result = connection.pgconn.prepare(f"statement_{index}".encode(), query.encode())
            if result.error_message:
                return


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        support.connect(cluster.urls[0]).execute("CREATE TABLE items (id int PRIMARY KEY, n int)")
        return stress_support.find_memory_growth(cluster, lambda: prepare_statements(cluster.urls[0], 16500 if is_control else 15000))


support.run_reproduction(reproduce)
