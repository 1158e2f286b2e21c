"""A primary keeps decoded plan fragments of any size for each link, and query_memory_mb does not count them.

Severity: crash
Trigger: plain use
Promise: L12
Expected: with query_memory_mb = 512, each statement runs, and the primary's RSS stays below 1,000 MB.
Cause: EncodedFragment (src/sql/executor/fragment.cc) charged nothing, and kept its plan until the link's next new fragment.
  A shared subexpression is encoded once per use, so the coordinator's charge for the plan does not bound it.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_watched_cluster(query_memory_mb=512, cache_size_mb=64, event_loop_count=8) as cluster:
        violations = []
        for operand_count in [10] if is_control else [400, 600]:
            expression = f"coalesce({', '.join(['amount'] * operand_count)})"
            table = f"payments_{operand_count}"
            connection = support.connect(cluster.urls[0])
            connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, amount int, copy int GENERATED ALWAYS AS ({expression}) STORED)")
            connection.execute(f"INSERT INTO {table} VALUES (1, 0)")
            states = []
            for url in 8 * cluster.urls:
                error = stress_support.try_execute(support.connect(url), f"UPDATE {table} SET amount = {expression} + 1")
                states.append(error and (error.sqlstate or str(error)))
            copy = support.fetch_value(connection, f"SELECT copy FROM {table}")
            summary = f"operand_count {operand_count}: SQLSTATEs {states}, copy {copy}"
            print(f"peak RSS in MB: {cluster.watchdog.peak_rss_mb}")
            if any(states) or copy != len(states):
                violations.append(summary)
        return violations + stress_support.find_oversized_nodes(cluster, 1000)


support.run_reproduction(reproduce)
