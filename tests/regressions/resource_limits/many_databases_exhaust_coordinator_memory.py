"""An idle coordinator's memory is quadratic in the number of databases: 300 databases with 20 empty tables each take 1.8 GB, and a thread each.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: F12; L12; L4, whose limit of 128 MiB for all definitions is far away
Expected: about as much memory as for the same 6,000 tables in 300 schemas, which stay under 500 MB.
Got: 1.3 GB with 250 databases, and over 3.5 GB before the 500th. No session is connected to them. Every coordinator takes that memory again after a restart,
  so a restart does not help.
Cause: SessionServer::RemoveAbandonedBuildsPeriodically() (src/coordinator/session/session_server.cc:182) keeps a decoded catalog of each database, and
  Catalog::AddEntry() (src/sql/catalog/catalog.cc:309) allocates a whole Entry, about 1 KB, for each object of every other database too. Roles are decoded once for
  each database as well, and each CatalogCache keeps a thread of its own (src/coordinator/session/cache/catalog_cache.cc:37).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import stress_support
import support

TENANT_COUNT = 300
TABLE_COUNT = 20


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        administrator = support.connect(cluster.urls[0])
        for tenant_index in range(TENANT_COUNT):
            name = f"tenant_{tenant_index}"
            administrator.execute(f"CREATE {'SCHEMA' if is_control else 'DATABASE'} {name}")
            options = {"options": f"-c search_path={name}"} if is_control else {"dbname": name}
            with support.connect(cluster.urls[0], connect_timeout=60, **options) as connection:
                connection.execute(";".join(f"CREATE TABLE table_{index} (id bigint PRIMARY KEY, name text)" for index in range(TABLE_COUNT)))
        administrator.close()
        cluster.run_command("stop", "coordinator-0")
        cluster.run_command("start", "coordinator-0")
        cluster.watchdog.peak_rss_mb["coordinator-0"] = 0
        cluster.watchdog.add_process("coordinator-0", cluster.get_nodes(name="coordinator-0")[0]["pid"])
        time.sleep(10)
        return [f"after a restart, without any client: {violation}" for violation in stress_support.find_oversized_nodes(cluster, 500)]


support.run_reproduction(reproduce)
