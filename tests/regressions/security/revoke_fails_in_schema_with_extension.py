"""REVOKE ... ON ALL FUNCTIONS IN SCHEMA ... FROM PUBLIC does not apply to the functions of an extension.

Severity: security
Trigger: plain use
Promise: S7
Expected: as in PostgreSQL 15, only the roles with a grant call them afterwards, also after a restore.
Got: no effect in 3f5e11b6, and 0A000 in 3c694058.
Cause: those functions had no stored grants.
"""

import support
import upgrade_support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

DIGEST = "SELECT length(digest('a', 'md5'))"
DENIED = "ERROR 42501"
REVOKE = "REVOKE ALL ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC"
# The role, its statement, and the expected result.
STEPS = [
    ("customer", DIGEST, ["16"]),
    ("customer", REVOKE, "REVOKE"),  # It only warns.
    ("customer", DIGEST, ["16"]),
    ("NONE", REVOKE, "REVOKE"),
    ("NONE", DIGEST, ["16"]),
    ("customer", DIGEST, DENIED),
    ("customer", "SELECT public.digest('a', 'md5')", DENIED),
    ("customer", "SELECT * FROM digest('a', 'md5')", DENIED),
    ("customer", "SELECT * FROM digests", DENIED),
    ("customer", "SELECT gen_random_uuid() IS NULL", ["f"]),
    ("customer", "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO customer", "GRANT"),
    ("customer", DIGEST, DENIED),
    ("NONE", "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO application", "GRANT"),
    ("NONE", "GRANT EXECUTE ON FUNCTION gen_salt(text) TO customer", "GRANT"),
    ("NONE", 'CREATE EXTENSION "uuid-ossp"', "CREATE EXTENSION"),
    ("NONE", "DROP ROLE application", "ERROR 2BP01"),
]
FINAL_STEPS = [
    ("application", DIGEST, ["16"]),
    ("customer", DIGEST, DENIED),
    ("customer", "SELECT gen_salt('md5') IS NULL", ["f"]),
    ("customer", "SELECT uuid_generate_v4() IS NULL", ["f"]),
    ("NONE", "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO PUBLIC", "GRANT"),
    ("customer", DIGEST, ["16"]),
    ("NONE", REVOKE, "REVOKE"),
    ("customer", "SELECT uuid_generate_v4()", DENIED),
    ("NONE", 'DROP EXTENSION "uuid-ossp"; CREATE EXTENSION "uuid-ossp"', "CREATE EXTENSION"),
    ("customer", "SELECT uuid_generate_v4() IS NULL", ["f"]),
    ("customer", DIGEST, DENIED),
]


def check_steps(connection, steps):
    violations = []
    for role, statement, expected in steps:
        connection.execute(f"SET ROLE {role}")
        if (actual := execute_statement(connection, statement)) != expected:
            violations.append(f"with ROLE {role}, {statement} gave {actual}; expected {expected}")
    return violations


def check_running_transaction(administrator, tenant):
    execute_each(administrator, "SET ROLE NONE", "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO customer")
    execute_each(tenant, "SET ROLE customer", f"PREPARE hash AS {DIGEST}", "EXECUTE hash", "BEGIN", "SELECT 1")
    administrator.execute("REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM customer")
    actual = execute_statement(tenant, "EXECUTE hash")
    return [] if actual == DENIED else [f"a prepared statement gave {actual} after the REVOKE; expected {DENIED}"]


def reproduce(is_control):
    with open_sessions() as (cluster, administrator, tenant):
        execute_each(administrator, "CREATE ROLE customer", "CREATE ROLE application", "CREATE EXTENSION pgcrypto",
                     "CREATE VIEW digests AS SELECT digest('a', 'md5')", "GRANT SELECT ON digests TO customer")
        if is_control:
            return check_steps(administrator, STEPS[:1])
        violations = check_steps(administrator, STEPS) + upgrade_support.check_round_trip(cluster, [])
        restored = support.connect(upgrade_support.replace_database(cluster.urls[0], "restored"))
        violations += check_steps(administrator, FINAL_STEPS) + check_steps(restored, FINAL_STEPS)
        return violations + check_running_transaction(administrator, tenant)


support.run_reproduction(reproduce)
