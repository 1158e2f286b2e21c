"""A custom parameter becomes undefined again after SET LOCAL ends, after ROLLBACK and after RESET ALL, so current_setting() fails.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: C11
Expected: As in PostgreSQL, a custom parameter that the session has once set stays defined, and reads as the empty string.
Got: 42704, unrecognized configuration parameter.
Cause: src/coordinator/session/variables/variables.cc:137-151. The name exists only in the copy of VariableValues that
    ResetAll() and EndTransaction() discard.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import psycopg

import support

SCRIPTS = ["BEGIN; SET LOCAL app.tenant = '7'; COMMIT", "SELECT set_config('app.tenant', '7', true)",
           "BEGIN; SET app.tenant = '7'; ROLLBACK", "SET app.tenant = '7'; RESET ALL"]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1) as cluster:
        for script in ["SET app.tenant = '7'; RESET app.tenant"] if is_control else SCRIPTS:
            connection = support.connect(cluster.urls[0])
            connection.execute(script)
            try:
                result = support.fetch_value(connection, "SELECT current_setting('app.tenant')")
            except psycopg.Error as error:
                result = f"SQLSTATE {error.sqlstate}"
            if result != "":
                violations.append(f"after {script!r}, current_setting() gives {result}, expected ''")
    return violations


support.run_reproduction(reproduce)
