"""JDBC's DatabaseMetaData.getSQLKeywords() fails, although docs/clients.md lists DatabaseMetaData as working.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: C1
Expected: The list of keywords, as on PostgreSQL.
Got: 0A000, function pg_get_keywords() is not supported.
Cause: src/sql/system_catalog has no pg_get_keywords().
Repeats: 3 of 3 runs; control 0 of 1.
"""

import clients_support
import support


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        method = "getMaxColumnNameLength" if is_control else "getSQLKeywords"
        output = clients_support.run_jdbc_code(cluster.urls[0], f"System.out.print(connection.getMetaData().{method}());")
        return [output] if output.startswith("SQLSTATE") else []


support.run_reproduction(reproduce)
