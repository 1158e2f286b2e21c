"""After an upgrade, a query for one table's columns binds every earlier view with GROUP BY, and can exceed statement_timeout.

Severity: needless failure
Trigger: an upgrade from f82de28 or 45c4b11 with many or complex views that contain the word "group"
Promise: C14, O24
Expected: pg_attribute lists a table's columns in milliseconds, as it does before the upgrade and on 5a984fe.
Got: 57014 under a timeout of 1 s. With 500 views of 162 table references each, every such query takes 1.3 s instead of 5 ms.
Cause: since 595fc44d, WriteAttributes() (src/sql/system_catalog/relation_tables.cc) calls AddLegacyCollations() for all views in each scan,
  whichever rows and columns the query needs. The result is not cached.
Repeats: every run.
"""

import operator_support
import support

REPORT_COUNT = 250
QUERY = "SET statement_timeout = 1000; SELECT attname FROM pg_attribute WHERE attrelid = 'notes'::regclass AND attnum > 0"


def reproduce(is_control):
    columns = ", ".join(f"column_{index} text" for index in range(200))
    joins = " ".join(f"LEFT JOIN accounts a{index} USING (id)" for index in range(5))
    report = "SELECT DISTINCT column_0 FROM level_3" if is_control else "SELECT column_0 FROM level_3 GROUP BY 1"
    with operator_support.start_released_cluster(False, group_count=1, coordinator_count=1) as cluster:
        operator_support.run_statements(cluster.urls[0], [
            "CREATE TABLE notes (id int)",
            f"CREATE TABLE accounts (id int PRIMARY KEY, {columns})",
            f"CREATE VIEW level_0 AS SELECT a.* FROM accounts a {joins}",
            *(f"CREATE VIEW level_{level + 1} AS " + " UNION ALL ".join([f"SELECT * FROM level_{level}"] * 3) for level in range(3)),
            *(f"CREATE VIEW report_{index} AS {report}" for index in range(REPORT_COUNT))])
        operator_support.upgrade_cluster(cluster)
        operator_support.run_statements(cluster.urls[0], ["SELECT count(*) FROM pg_attribute"])  # May fill a cache.
        actual = operator_support.fetch_outcome(cluster.urls[0], QUERY)
    return [] if actual == [("id",)] else [f"{QUERY}: expected [('id',)], got {actual}"]


support.run_reproduction(reproduce)
