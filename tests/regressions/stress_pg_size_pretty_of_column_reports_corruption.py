"""SELECT pg_size_pretty(column) FROM table fails with XX001, the SQLSTATE of corrupted data.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, Q9, C14, O14
Expected: '98 kB', which the same call returns for a constant; or 0A000.
Got: XX001, malformed record of 69 bytes.
Cause: src/sql/system_catalog/description_functions.cc:363-375 registers pg_size_pretty, pg_encoding_to_char, pg_table_size, the regproc
  casts and others without is_coordinator_only, so the planner puts them into fragments. Data nodes never register them.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_watched_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, byte_count bigint); INSERT INTO documents VALUES (1, 100000)")
        query = f"SELECT pg_size_pretty({'100000::bigint' if is_control else 'byte_count'}) FROM documents"
        error = stress_support.try_execute(connection, query)
        return [f"{query} failed with {error.sqlstate}: {error}"] if error and error.sqlstate != "0A000" else []


support.run_reproduction(reproduce)
