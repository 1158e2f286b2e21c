"""The owner of any schema can rename it to another role's name, and then receives that role's unqualified reads and writes.

Open: see the known issues in README.md.
Severity: security
Trigger: plain use
Promise: S8, S7
Expected: 42501. PostgreSQL requires the CREATE privilege on the database for the rename, as for CREATE SCHEMA.
Got: The rename succeeds, and the administrator's INSERT INTO payments goes to the table of the unprivileged role.
Cause: src/sql/ddl/objects.cc:146-153 checks only ownership, not CheckSuperuser() as line 58 does; "$user" is first in search_path.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_watched_cluster() as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator.execute("""
            CREATE USER analyst PASSWORD 'analyst'; CREATE SCHEMA scratch AUTHORIZATION analyst;
            CREATE TABLE payments (id int PRIMARY KEY)""")
        analyst = stress_support.connect_as_role(cluster.urls[0], "analyst")
        analyst.execute("CREATE TABLE scratch.payments (id int PRIMARY KEY)")
        if not is_control:
            stress_support.try_execute(analyst, f"ALTER SCHEMA scratch RENAME TO {administrator.info.user}")
        administrator.execute("INSERT INTO payments VALUES (1)")
        row_count = support.fetch_value(administrator, "SELECT count(*) FROM public.payments")
        return [] if row_count == 1 else [f"public.payments has {row_count} rows after the administrator's INSERT, expected 1"]


support.run_reproduction(reproduce)
