"""Repeated DDL on one large definition makes all three managers retain up to 256 copies of it.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L14, L4
Expected: With a catalog of 5 MB, each manager's RSS stays below 900 MB.
Got: After 230 small ALTER TABLE statements, each manager's RSS is 1,200 MB.
Cause: src/manager/catalog_state.cc:13,84-85 keeps the last 256 catalog images, bounded by count and not by size or age. At the limit
  of 16 MiB per transaction that would be 4 GiB in every manager.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        stress_support.try_execute(connection, f"COMMENT ON TABLE accounts IS '{'x' * 5_000_000}'")
        for index in range(10 if is_control else 230):
            stress_support.try_execute(connection, f"ALTER TABLE accounts ALTER balance SET DEFAULT {index}")
        return stress_support.find_oversized_nodes(cluster, 900)


support.run_reproduction(reproduce)
