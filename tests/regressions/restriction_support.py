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
    GRANT SELECT ON report, listing TO alice"""
FUNCTION_DDL = "CREATE OR REPLACE FUNCTION is_visible(tenant text) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN tenant = 'alice'; END$$"
VIEW_DDL = "CREATE OR REPLACE VIEW visible_entries AS SELECT * FROM entries WHERE tenant = 'alice'"
# A relation, and the DDL that restricts it.
CASES = {"function_in_view": ("report", FUNCTION_DDL), "nested_function_in_view": ("listing", FUNCTION_DDL),
         "view_in_definer": ("read_view()", VIEW_DDL), "function_in_definer": ("read_table()", FUNCTION_DDL)}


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
                execute_each(owner, "DROP TABLE entries CASCADE", "DROP FUNCTION read_view, read_table, is_listed, is_visible")
    return violations
