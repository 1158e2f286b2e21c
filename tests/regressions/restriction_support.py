"""Shared code of the reproductions in which DDL hides rows from a transaction that is already open."""

from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

SETUP = """CREATE TABLE entries (tenant text PRIMARY KEY);
    INSERT INTO entries VALUES ('alice'), ('bob');
    CREATE FUNCTION is_visible(tenant text) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
    CREATE FUNCTION is_listed(tenant text) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN is_visible(tenant); END';
    CREATE VIEW report AS SELECT * FROM entries WHERE is_visible(tenant);
    CREATE VIEW listing AS SELECT * FROM entries WHERE is_listed(tenant);
    CREATE VIEW visible_entries AS SELECT * FROM entries;
    CREATE FUNCTION read_view() RETURNS SETOF text LANGUAGE sql SECURITY DEFINER AS 'SELECT tenant FROM visible_entries';
    CREATE FUNCTION read_table() RETURNS SETOF text LANGUAGE sql SECURITY DEFINER AS 'SELECT tenant FROM entries WHERE is_visible(tenant)';
    CREATE TABLE tenants AS TABLE entries;
    CREATE VIEW active_tenants AS TABLE tenants;
    CREATE FUNCTION is_active(name text) RETURNS bool LANGUAGE sql STABLE AS 'SELECT name IN (TABLE active_tenants)';
    CREATE VIEW active_report AS SELECT * FROM entries WHERE is_active(tenant);
    CREATE VIEW joined_report AS SELECT * FROM entries WHERE tenant IN (TABLE active_tenants);
    CREATE VIEW listed_tenants AS SELECT * FROM tenants WHERE is_listed(tenant);
    CREATE VIEW joined_listing AS SELECT * FROM entries WHERE tenant IN (TABLE listed_tenants);
    CREATE TABLE documents AS TABLE entries;
    ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
    CREATE POLICY listed ON documents USING (is_listed(tenant) AND is_active(tenant));
    GRANT SELECT ON report, listing, tenants, active_tenants, active_report, joined_report, listed_tenants, joined_listing, documents TO alice"""
FUNCTION_DDL = "CREATE OR REPLACE FUNCTION is_visible(tenant text) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN tenant = 'alice'; END$$"
VIEW_DDL = "CREATE OR REPLACE VIEW visible_entries AS SELECT * FROM entries WHERE tenant = 'alice'"
TENANT_DDL = "CREATE OR REPLACE VIEW active_tenants AS SELECT * FROM tenants WHERE tenant = 'alice'"
RECREATION_DDL = "DROP VIEW report; CREATE VIEW report AS SELECT * FROM entries WHERE tenant = 'alice'; GRANT SELECT ON report TO alice"
# A relation, and the DDL that restricts it.
CASES = {"function_in_view": ("report", FUNCTION_DDL), "nested_function_in_view": ("listing", FUNCTION_DDL),
         "view_in_definer": ("read_view()", VIEW_DDL), "function_in_definer": ("read_table()", FUNCTION_DDL),
         "nested_function_in_policy": ("documents", FUNCTION_DDL), "nested_function_in_nested_view": ("joined_listing", FUNCTION_DDL),
         "view_in_function_of_view": ("active_report", TENANT_DDL), "view_in_function_of_policy": ("documents", TENANT_DDL),
         "readable_view_in_view": ("joined_report", TENANT_DDL), "recreated_view": ("report", RECREATION_DDL),
         "recreated_nested_function": ("listing", "DROP FUNCTION is_visible CASCADE; " + FUNCTION_DDL),
         "recreated_function_in_definer": ("read_table()", "DROP FUNCTION is_visible CASCADE; " + FUNCTION_DDL)}


def check_unrestricted_calls():
    """Returns the violations of queries whose replaced function hides no row from their role."""
    with open_sessions() as (_, owner, reader):
        execute_each(owner, "CREATE ROLE alice", SETUP)
        execute_each(reader, "SET ROLE alice", "BEGIN", "SELECT 1")
        owner.execute(FUNCTION_DDL)
        return [f"{query} gave {result}; expected the rows of its snapshot"
                for query in ("SELECT * FROM listed_tenants ORDER BY 1", "SELECT * FROM tenants WHERE is_listed(tenant) ORDER BY 1")
                if (result := execute_statement(reader, query)) != ["alice", "bob"]]


def check_restrictions(case_names, is_ddl_first):
    """Runs each case on objects of an ordinary role and on those of the administrator, and returns the violations."""
    violations = []
    with open_sessions() as (_, owner, reader):
        execute_each(owner, "CREATE ROLE alice", "CREATE ROLE ledger", "GRANT CREATE ON SCHEMA public TO ledger")
        reader.execute("SET ROLE alice")
        for role in ("ledger", "NONE"):
            for name in case_names:
                relation, ddl = CASES[name]
                execute_each(owner, f"SET ROLE {role}", SETUP)
                steps = [(reader, "BEGIN", "SELECT 1"), (owner, ddl)]
                for step in reversed(steps) if is_ddl_first else steps:
                    execute_each(*step)
                result = execute_statement(reader, f"SELECT * FROM {relation} ORDER BY 1")
                if result != ["alice"] and (is_ddl_first or result != "ERROR 40001"):
                    violations.append(f"{name} with the owner {role} gave {result}; expected only alice's row")
                reader.execute("ROLLBACK")
                execute_each(owner, "DROP TABLE entries, tenants, documents CASCADE",
                             "DROP FUNCTION read_view, read_table, is_listed, is_visible, is_active")
    return violations
