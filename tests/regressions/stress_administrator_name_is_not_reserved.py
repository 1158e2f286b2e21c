"""For every other superuser the administrator does not exist: OWNER TO it fails, and a second role of its name can be created.

Open: see the known issues in README.md.
Severity: security
Trigger: operator action
Promise: S8, Q1
Expected: CREATE ROLE fails with 42710, and OWNER TO the administrator succeeds.
Got: OWNER TO gives 42704. CREATE USER succeeds and pg_roles lists the name twice. ALTER ROLE ... NOLOGIN PASSWORD then
  reports success, while the old password still logs in.
Cause: src/sql/ddl/roles.cc:65-69 knows the administrator only when it is the current role, so for every other role it does not exist
  (lines 72, 97, 191). Ownership and grants are compared by name.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_watched_cluster() as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator_name = administrator.info.user
        administrator.execute("CREATE USER deputy SUPERUSER PASSWORD 'deputy'; CREATE TABLE accounts (id int); ALTER TABLE accounts OWNER TO deputy")
        connection = administrator if is_control else stress_support.connect_as_role(cluster.urls[0], "deputy")
        violations = []
        if error := stress_support.try_execute(connection, f"ALTER TABLE accounts OWNER TO {administrator_name}"):
            violations.append(f"OWNER TO the administrator failed with {error.sqlstate}: {error}")
        stress_support.try_execute(connection, f"CREATE USER {administrator_name} PASSWORD 'second'")
        role_count = support.fetch_value(administrator, "SELECT count(*) FROM pg_roles WHERE rolname = %s", [administrator_name])
        if role_count != 1:
            violations.append(f"pg_roles has {role_count} roles named {administrator_name}, expected 1")
        if not stress_support.try_execute(administrator, f"ALTER ROLE {administrator_name} NOLOGIN PASSWORD 'third'"):
            support.connect(cluster.urls[0])
            violations.append("ALTER ROLE ... NOLOGIN PASSWORD succeeded, but the administrator still logs in with the old password")
        return violations


support.run_reproduction(reproduce)
