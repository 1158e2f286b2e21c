"""REFRESH looks up its view's name as the view's owner, so it refreshes another view and leaves the named one stale, or fails.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: Q1; "REFRESH replaces all rows" (docs/applications.md)
Expected: as in PostgreSQL, the caller's search path and privileges resolve the name, and only the query runs as the owner.
Got: with the default search_path, REFRESH MATERIALIZED VIEW totals succeeds, and public.totals keeps its old sum, because the owner's schema
  has a view of that name. A superuser gets 42501 if the owner has no USAGE on the view's schema.
Cause: Run(ast::Ddl) in src/coordinator/session/statement/utility_statements.cc:341 assumes the owner's role before ExecuteDdl(), whose
  OpenRelation() resolves the name again, with the owner's "$user" and schema privileges.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

# The caller, and the name that it writes.
CASES = [("NONE", "totals"), ("NONE", "archive.totals"), ("analyst", "totals")]


def check_refreshes(session, is_control):
    violations = []
    execute_each(session, "CREATE ROLE reporting", "CREATE ROLE analyst IN ROLE reporting", "CREATE SCHEMA AUTHORIZATION reporting",
                 "CREATE SCHEMA AUTHORIZATION analyst", "CREATE SCHEMA archive", "CREATE TABLE entries (amount int)",
                 "INSERT INTO entries VALUES (1)", "GRANT SELECT ON entries TO reporting")
    for schema_name in ("public", "reporting", "analyst", "archive"):
        session.execute(f"CREATE MATERIALIZED VIEW {schema_name}.totals AS SELECT sum(amount) FROM entries")
        if not is_control:
            session.execute(f"ALTER MATERIALIZED VIEW {schema_name}.totals OWNER TO reporting")
    session.execute("INSERT INTO entries VALUES (10)")
    for role_name, view_name in CASES[:2] if is_control else CASES:
        session.execute(f"SET ROLE {role_name}")
        results = [execute_statement(session, f"{command} {view_name}") for command in ("REFRESH MATERIALIZED VIEW", "TABLE")]
        if results[1] != ["11"]:
            violations.append(f"after SET ROLE {role_name}, the refresh and the query of {view_name} gave {results}; expected the sum 11")
    return violations


def reproduce(is_control):
    with open_sessions() as (_, session, _):
        return check_refreshes(session, is_control)


support.run_reproduction(reproduce)
