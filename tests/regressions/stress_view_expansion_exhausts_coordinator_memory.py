"""One query of 20 kB that references a large view many times makes the coordinator grow by gigabytes, despite statement_timeout.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: L12, L5, L14
Expected: 53200, 54001 or 57014; with query_memory_mb = 512 the RSS stays below 2,000 MB.
Got: The coordinator's RSS passes 4,000 MB, where the script ends it.
Cause: src/sql/binder/bind_from.cc:238-258 parses and binds a view's text for each reference, up to 10,000 times, without a charge or a
  checkpoint. statement_cache.cc:33 charges only the statement's own text. 1,500 casts to a domain with a long CHECK also passed 2,300 MB.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY)")
        connection.execute(f"CREATE VIEW selected AS SELECT id FROM accounts WHERE id IN ({','.join(map(str, range(100000)))})")
        connection.execute("SET statement_timeout = '2s'")
        query = " UNION ALL ".join(["TABLE selected"] * (2 if is_control else 800))
        return stress_support.find_memory_growth(cluster, lambda: stress_support.try_execute(connection, query))


support.run_reproduction(reproduce)
