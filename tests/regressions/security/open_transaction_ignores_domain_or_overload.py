"""An open transaction reads other tenants' rows after a domain in a policy's function gets a check, or a built-in function gets an overload.

Severity: security
Trigger: rare use
Promise: S19; sql.md: "These rules reach the functions and views that such a function or view uses, at any depth."
Expected: only the tenant's own row, or an error. PostgreSQL 15 applies the check, but keeps the function's cached plan after the new overload.
  A change of an unused domain or a new function of another name has no effect.
Got: the rows of all tenants, for as long as the transaction stays open.
Cause: only routines, views and the names of relations were compared with the latest catalog.
"""

import support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

SETUP = """CREATE SCHEMA base; GRANT USAGE ON SCHEMA base TO alice; SET search_path = base;
    CREATE DOMAIN tenant AS text; CREATE DOMAIN unused AS text;
    CREATE TABLE documents (name varchar PRIMARY KEY);
    INSERT INTO documents VALUES ('alice'), ('bob');
    CREATE FUNCTION is_allowed(name varchar) RETURNS bool LANGUAGE plpgsql AS $${body}$$;
    ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
    CREATE POLICY allowed ON documents USING (is_allowed(name));
    CREATE VIEW filtered AS SELECT name FROM documents WHERE is_allowed(name);
    CREATE VIEW casts AS SELECT name::tenant FROM documents;
    CREATE FUNCTION read_documents() RETURNS SETOF varchar LANGUAGE sql SECURITY DEFINER AS 'SELECT name FROM documents WHERE is_allowed(name)';
    GRANT SELECT ON documents, filtered, casts TO alice"""
ADD_CHECK = "ALTER DOMAIN tenant ADD CHECK (VALUE = 'alice') NOT VALID"
ADD_OVERLOAD = "CREATE FUNCTION length(name varchar) RETURNS int LANGUAGE sql AS $$SELECT (name = 'alice')::int$$"
UNRELATED_DDL = "ALTER DOMAIN unused ADD CHECK (VALUE <> ''); CREATE FUNCTION get_answer() RETURNS int LANGUAGE sql AS 'SELECT 1'"
READERS = ["documents", "filtered", "read_documents()"]
# The body of the policy's function, the DDL that restricts it, and the relations that are read.
CASES = [
    ("BEGIN RETURN name::tenant IS NOT NULL; END", ADD_CHECK, READERS + ["casts"]),
    ("BEGIN RETURN (SELECT name::tenant) IS NOT NULL; EXCEPTION WHEN OTHERS THEN RETURN false; END", ADD_CHECK, READERS),
    ("DECLARE checked tenant := name; BEGIN RETURN true; END", ADD_CHECK, READERS),
    ("BEGIN RETURN length(name) > 0; END", ADD_OVERLOAD, READERS),
]


def reproduce(is_control):
    violations = []
    with open_sessions() as (_, owner, reader):
        owner.execute("CREATE ROLE alice")
        execute_each(reader, "SET ROLE alice", "SET search_path = base")
        for body, restriction, relations in CASES:
            for relation in relations:
                owner.execute(SETUP.format(body=body))
                for ddl, expected in [(UNRELATED_DDL, [["alice", "bob"]]), (restriction, [["alice"], "ERROR 40001", "ERROR 23514"])]:
                    steps = [(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1"), (owner, ddl)]
                    for step in reversed(steps) if is_control else steps:
                        execute_each(*step)
                    if (result := execute_statement(reader, f"SELECT * FROM {relation} ORDER BY 1")) not in expected:
                        violations.append(f"with the body {body}, {relation} gave {result} after {ddl}")
                    reader.execute("ROLLBACK")
                owner.execute("DROP SCHEMA base CASCADE")
    return violations


support.run_reproduction(reproduce)
