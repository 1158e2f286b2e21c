"""Distinct short queries on a view make a coordinator grow far beyond query_memory_mb, although each has finished.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L12, L14
Expected: With query_memory_mb = 512 the coordinator's RSS stays below 2,000 MB.
Got: The RSS grows by 3.6 MB per distinct query and passes 2,000 MB after about 550; each event loop caches 2,048.
Cause: src/coordinator/session/cache/statement_cache.cc:89-92,143 bounds the cache by entry count and text size only. A plan contains
  the expanded views and folded constants, so its size is unrelated to its text, and plan nodes are not charged.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support

RSS_BOUND_MB = 2000


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY, code int)")
        branches = " ".join(f"WHEN code = {code} THEN id + {code}" for code in range(3000))
        connection.execute(f"CREATE VIEW fees AS SELECT CASE {branches} END AS fee FROM payments")
        for index in range(2000):
            stress_support.try_execute(connection, f"SELECT sum(fee) AS total_{0 if is_control else index} FROM fees")
            if violations := stress_support.find_oversized_nodes(cluster, RSS_BOUND_MB):
                return [f"after {index + 1} queries: {violations[0]}"]
        return []


support.run_reproduction(reproduce)
