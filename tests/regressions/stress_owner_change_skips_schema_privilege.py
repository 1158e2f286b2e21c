"""ALTER TABLE ... OWNER TO succeeds for a new owner that has no CREATE privilege on the table's schema.

Open: see the known issues in README.md.
Severity: security
Trigger: plain use
Promise: S7, Q1
Expected: 42501, permission denied for schema, as in PostgreSQL 15.
Got: A role that may not create in public becomes the owner of a table there, without a superuser.
Cause: src/sql/ddl/table_alteration.cc:318-319 checks only the membership in the new role. user_types.cc:148 does the same.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_watched_cluster() as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator.execute("CREATE ROLE readers; CREATE USER analyst PASSWORD 'analyst'; GRANT CREATE ON SCHEMA public TO analyst")
        if not is_control:
            administrator.execute("GRANT readers TO analyst")
        analyst = stress_support.connect_as_role(cluster.urls[0], "analyst")
        analyst.execute("CREATE TABLE reports (id int)")
        error = stress_support.try_execute(analyst, "ALTER TABLE reports OWNER TO readers")
        return [] if error else ["OWNER TO readers succeeded without CREATE on schema public, expected 42501"]


support.run_reproduction(reproduce)
