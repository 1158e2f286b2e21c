"""REVOKE ON ALL TABLES or ALL FUNCTIONS IN SCHEMA succeeds for the system catalog and for an extension's functions, but revokes nothing.

Open: see the known issues in README.md.
Severity: security
Trigger: rare use
Promise: S7; "A supported statement gives PostgreSQL's rows ... Anything else fails with 0A000" (docs/sql.md)
Expected: an error for the REVOKE, as REVOKE SELECT ON pg_proc gets, or 42501 for the tenant, as in PostgreSQL.
Got: each REVOKE succeeds without a warning. The tenant still reads the bodies of other roles' functions, and calls
  crypt(). It also calls a function of an extension in a schema on which it has no USAGE.
Cause: ResolveGrantObjects() in src/sql/ddl/roles.cc:204 and Apply(GrantExecution) in src/sql/ddl/routines.cc list only the objects of the catalog,
  and ResolveExtensionFunction() in src/sql/catalog/extensions.cc:37 checks no privilege.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

CONTROL_CASES = [("REVOKE ALL ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC", "SELECT get_api_key()")]
CASES = [
    ("REVOKE ALL ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC", "SELECT length(crypt('a', gen_salt('md5')))"),
    ("CREATE EXTENSION \"uuid-ossp\" SCHEMA restricted", "SELECT restricted.uuid_nil()"),
    ("REVOKE ALL ON ALL TABLES IN SCHEMA information_schema FROM PUBLIC", "SELECT count(*) FROM information_schema.schemata"),
    ("REVOKE ALL ON ALL TABLES IN SCHEMA pg_catalog FROM PUBLIC", "SELECT prosrc FROM pg_proc WHERE proname = 'get_api_key'"),
]


def check_revocations(administrator, tenant, is_control):
    violations = []
    execute_each(administrator, "CREATE ROLE customer", "CREATE SCHEMA restricted", "CREATE EXTENSION pgcrypto",
                 "CREATE FUNCTION get_api_key() RETURNS text LANGUAGE sql AS $$SELECT 'confidential'$$")
    tenant.execute("SET ROLE customer")
    for restriction, query in CONTROL_CASES if is_control else CASES:
        if execute_statement(administrator, restriction) in ("ERROR 0A000", "ERROR 42501"):
            continue
        if (result := execute_statement(tenant, query)) != "ERROR 42501":
            violations.append(f"after {restriction}, the tenant's {query} gave {result}; expected 42501")
    return violations


def reproduce(is_control):
    with open_sessions() as (_, administrator, tenant):
        return check_revocations(administrator, tenant, is_control)


support.run_reproduction(reproduce)
