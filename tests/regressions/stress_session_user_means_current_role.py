"""After SET ROLE, ALTER ROLE SESSION_USER PASSWORD changes the password of the current role instead of the session's.

Open: see the known issues in README.md.
Severity: security
Trigger: plain use
Promise: Q1, S7
Expected: SESSION_USER denotes the login role: the statement changes its password, or fails with 42501.
Got: The password of the role from SET ROLE is replaced.
Cause: src/sql/parser/convert_ddl.cc:349 maps SESSION_USER and CURRENT_USER to the same empty name, which src/sql/ddl/roles.cc:66
  resolves to the current role. GRANT, REVOKE, OWNER TO and AUTHORIZATION use the same conversion.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import psycopg

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_watched_cluster() as cluster:
        support.connect(cluster.urls[0]).execute("CREATE USER service PASSWORD 'service'; CREATE USER alice PASSWORD 'alice' IN ROLE service")
        alice = stress_support.connect_as_role(cluster.urls[0], "alice")
        if not is_control:
            alice.execute("SET ROLE service")
        stress_support.try_execute(alice, "ALTER ROLE SESSION_USER PASSWORD 'replaced'")
        try:
            stress_support.connect_as_role(cluster.urls[0], "service")
        except psycopg.OperationalError as error:
            return [f"the password of role service was changed: {error}"]
        return []


support.run_reproduction(reproduce)
