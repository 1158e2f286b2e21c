"""pg_dump omits the grants on the functions of an extension, so every role may call them after a restore.

Severity: security
Trigger: plain use
Promise: C3
Expected: the dump has the REVOKE and the GRANT, as that of PostgreSQL 15, for Snapshard and for PostgreSQL.
Got: a role without a grant calls the functions in both targets.
Cause: pg_proc and pg_depend had no rows for these functions.
"""

import operations_support
import support
import upgrade_support
from sql_support import execute_statement

ROLES = "CREATE ROLE customer; CREATE ROLE application"
CALLS = ["digest('a'::text, 'md5')", "digest('a'::bytea, 'md5')", "gen_salt('md5')", "gen_salt('bf', 4)", "public.gen_random_uuid()",
         "identifiers.uuid_generate_v4()", "identifiers.uuid_nil()"]


def list_allowed_calls(url):
    with support.connect(url) as connection:
        return [(role, call) for role in ("customer", "application") for call in CALLS
                if execute_statement(connection, f"SET ROLE {role}; SELECT {call} IS NULL") == ["f"]]


def reproduce(is_control):
    violations = []
    with (support.start_cluster(group_count=1, coordinator_count=1) as cluster,
          operations_support.start_postgresql(support.arguments.port + 50) as postgresql_url):
        source = support.connect(cluster.urls[0])
        source.execute("CREATE DATABASE restored")
        support.connect(postgresql_url).execute(ROLES)
        source.execute(f"""{ROLES}; CREATE EXTENSION pgcrypto; CREATE SCHEMA identifiers; GRANT USAGE ON SCHEMA identifiers TO PUBLIC;
            CREATE EXTENSION "uuid-ossp" SCHEMA identifiers""")
        if not is_control:
            source.execute("""REVOKE ALL ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC; GRANT ALL ON ALL FUNCTIONS IN SCHEMA public TO application;
                REVOKE ALL ON FUNCTION identifiers.uuid_generate_v4() FROM PUBLIC""")
        expected = list_allowed_calls(cluster.urls[0])
        for name, url in [("PostgreSQL", postgresql_url), ("Snapshard", upgrade_support.replace_database(cluster.urls[0], "restored"))]:
            violations += operations_support.load_dump(cluster.urls[0], url, "--no-owner")
            if (actual := list_allowed_calls(url)) != expected:
                violations.append(f"the allowed calls in {name} differ by {sorted(set(actual) ^ set(expected))}")
    return violations


support.run_reproduction(reproduce)
