"""An open transaction reads other tenants' rows after a name in a policy's function has come to denote a stricter function or view.

Severity: security
Trigger: rare use
Promise: S19; sql.md: "These rules reach the functions and views that such a function or view uses, at any depth."
Expected: only the tenant's own row, as in PostgreSQL at REPEATABLE READ, or an error.
Got: the rows of all tenants, for as long as the transaction stays open.
Cause: HasOtherOverloads() and IsViewReplaced() looked only in the schema of the old object, and accepted a missing successor. Only names of views were compared,
  so a view that takes a table's name was missed. CheckPlanPrivileges() accepted a replaced view in a definer's code if the caller can read that view's own table.
"""

import support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

SETUP = """CREATE SCHEMA overrides; CREATE SCHEMA base; GRANT USAGE ON SCHEMA overrides, base TO alice; SET search_path = base;
    CREATE TABLE tenants (name text PRIMARY KEY);
    INSERT INTO tenants VALUES ('alice'), ('bob');
    CREATE VIEW active_tenants AS TABLE tenants;
    CREATE FUNCTION is_visible(tenant text) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
    CREATE FUNCTION is_allowed(tenant text) RETURNS bool LANGUAGE plpgsql AS
        'BEGIN RETURN is_visible(tenant) AND tenant IN (TABLE active_tenants) AND tenant IN (TABLE tenants); END';
    CREATE TABLE documents AS TABLE tenants;
    ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
    CREATE POLICY allowed ON documents USING (is_allowed(name));
    CREATE TABLE secrets AS TABLE tenants;
    CREATE FUNCTION read_secrets() RETURNS SETOF text LANGUAGE sql SECURITY DEFINER AS 'SELECT name FROM secrets WHERE name IN (TABLE active_tenants)';
    CREATE FUNCTION read_tenants() RETURNS SETOF text LANGUAGE sql SECURITY DEFINER AS 'SELECT name FROM secrets';
    GRANT SELECT ON tenants, active_tenants, documents TO alice"""
# A relation, and the DDL that restricts it.
CASES = {
    "shadowing_function": ("documents", "CREATE FUNCTION overrides.is_visible(tenant text) RETURNS bool LANGUAGE sql AS $$SELECT tenant = 'alice'$$"),
    "shadowing_view": ("documents", "CREATE VIEW overrides.active_tenants AS SELECT * FROM tenants WHERE name = 'alice';"
                                    "GRANT SELECT ON overrides.active_tenants TO alice"),
    "view_in_place_of_table": ("documents", "ALTER TABLE tenants RENAME TO all_tenants;"
                                            "CREATE VIEW tenants AS SELECT * FROM all_tenants WHERE name = 'alice'; GRANT SELECT ON tenants TO alice"),
    "shadowing_view_in_definer": ("read_tenants()", "CREATE VIEW overrides.secrets AS SELECT * FROM base.secrets WHERE name = 'alice'"),
    "dropped_view": ("documents", "DROP VIEW active_tenants"),
    "readable_view_in_definer": ("read_secrets()", "CREATE OR REPLACE VIEW active_tenants AS SELECT * FROM tenants WHERE name = 'alice'")}


def reproduce(is_control):
    violations = []
    with open_sessions() as (_, owner, reader):
        owner.execute("CREATE ROLE alice")
        execute_each(reader, "SET ROLE alice", "SET search_path = overrides, base")
        for name, (relation, ddl) in CASES.items():
            owner.execute(SETUP)
            steps = [(reader, "BEGIN", "SELECT 1"), (owner, ddl)]
            for step in reversed(steps) if is_control else steps:
                execute_each(*step)
            result = execute_statement(reader, f"SELECT * FROM {relation} ORDER BY 1")
            if result not in (["alice"], "ERROR 40001", "ERROR 42P01"):
                violations.append(f"{name} gave {result}; expected only alice's row")
            reader.execute("ROLLBACK")
            owner.execute("DROP SCHEMA overrides, base CASCADE")
    return violations


support.run_reproduction(reproduce)
