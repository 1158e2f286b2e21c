"""A view loses its security_barrier when the object of its regclass literal is created, so a tenant reads the rows that it hides.

Open: see the known issues in README.md.
Severity: security
Trigger: rare use
Promise: F11; "CREATE VIEW accepts a regclass literal whose object is missing, which then denotes the next object of its name" (docs/sql.md)
Expected: the view stays a barrier, so the tenant's condition runs only on the tenant's rows.
Got: reloptions is NULL, and the error of the tenant's cast shows the value of another tenant's row.
Cause: PlanViewResolution() in src/sql/ddl/views.cc:120 builds a new ViewDefinition from the header, the columns and the query, without
  is_security_barrier. src/sql/ddl/roles.cc:257 loses a schema's extensions in the same way.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

import support
from ddl_support import execute_each, open_sessions

VIEW = """CREATE VIEW own_entries WITH (security_barrier) AS
          SELECT entries.* FROM entries JOIN members USING (tenant) WHERE member = current_user AND has_table_privilege('gate'::regclass, 'SELECT')"""


def reproduce(is_control):
    violations = []
    with open_sessions() as (_, administrator, tenant):
        execute_each(administrator, "CREATE ROLE alice", "CREATE TABLE entries (id int, tenant int, note text)",
                     "INSERT INTO entries VALUES (1, 1, '5'), (2, 2, 'confidential')", "CREATE TABLE members (member text, tenant int)",
                     "INSERT INTO members VALUES ('alice', 1)")
        creations = [VIEW, "CREATE TABLE gate (id int)"]
        execute_each(administrator, *(reversed(creations) if is_control else creations), "GRANT SELECT ON own_entries, gate TO alice")
        query = "SELECT reloptions IS NULL FROM pg_class WHERE relname = 'own_entries'"
        if support.wait_until(lambda: support.fetch_value(administrator, query), timeout_s=3):
            violations.append("the view's reloptions are NULL; expected security_barrier=true")
        tenant.execute("SET ROLE alice")
        try:
            tenant.execute("SELECT id FROM own_entries WHERE note::int > 0")
        except psycopg.errors.InvalidTextRepresentation as error:
            violations.append(f"alice's condition has run on a hidden row: {error}")
    return violations


support.run_reproduction(reproduce)
