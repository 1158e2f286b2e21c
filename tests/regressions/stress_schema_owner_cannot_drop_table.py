"""The owner of a schema cannot drop another role's table in that schema.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: Q1, S7
Expected: DROP TABLE succeeds, as in PostgreSQL 15.
Got: 42501, must be owner of table.
Cause: src/sql/ddl/removal.cc:65 uses OpenRelation(), which accepts only the relation's owner (ddl_editor.cc:178).
Repeats: 3 of 3 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_watched_cluster() as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator.execute("CREATE USER analyst PASSWORD 'analyst'; CREATE SCHEMA reports AUTHORIZATION analyst")
        analyst = stress_support.connect_as_role(cluster.urls[0], "analyst")
        (analyst if is_control else administrator).execute("CREATE TABLE reports.totals (id int)")
        error = stress_support.try_execute(analyst, "DROP TABLE reports.totals")
        return [f"DROP TABLE failed with {error.sqlstate}: {error}"] if error and error.sqlstate != "0A000" else []


support.run_reproduction(reproduce)
