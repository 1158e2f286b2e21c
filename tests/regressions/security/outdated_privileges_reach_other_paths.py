"""After a role has lost its access, its open transaction still reads rows through views, triggers, DDL and functions.

Severity: security
Trigger: rare use
Promise: S19 (a query needs its privileges in its snapshot and when it runs), F11
Expected: 42501 or 40001, or a result without the secret. DDL that takes no access away leaves the transaction's queries alone.
Got: the secret, for as long as the transaction stayed open.
Cause: only the grants of a client's own query were checked against the latest catalog.
"""

import psycopg

import support
from ddl_support import execute_each, open_sessions, try_execute

SCHEMA = """
CREATE SCHEMA case_{index}; SET search_path = case_{index}, public;
CREATE ROLE readers_{index}; GRANT readers_{index} TO alice; GRANT ALL ON SCHEMA case_{index} TO PUBLIC;
CREATE TABLE cards (tenant text PRIMARY KEY, number text); INSERT INTO cards VALUES ('alice', 'own'), ('bob', 'secret');
"""
GRANT = "GRANT SELECT ON cards TO readers_{index}"
REVOKE = "REVOKE readers_{index} FROM alice"
POLICY = f"{GRANT}; ALTER TABLE cards ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON cards USING "
QUERY = "SELECT number FROM cards"
VIEW = f"CREATE VIEW numbers AS {QUERY}; GRANT SELECT ON numbers TO alice"
FUNCTION = f"FUNCTION list_numbers() RETURNS SETOF text LANGUAGE sql SECURITY DEFINER AS $${QUERY}"
OWN_ROWS = "WHERE tenant = 'alice'"
# The setup, the change, and the statements of the open transaction.
RESTRICTIONS = [
    (POLICY + "(true)", "CREATE POLICY own_rows ON cards AS RESTRICTIVE USING (tenant = current_user)", [QUERY]),
    (POLICY + "(true)", "DROP POLICY visible ON cards; CREATE POLICY visible ON cards USING (false)", [f"DO $$ BEGIN RAISE '%', ({QUERY} WHERE tenant = 'bob'); END $$"]),
    (POLICY + "(pg_has_role('readers_{index}', 'member')); GRANT SELECT ON cards TO alice", REVOKE, [QUERY]),
    ("CREATE FUNCTION is_open() RETURNS bool STABLE LANGUAGE sql AS 'SELECT true'; " + POLICY + "(is_open())",
     "CREATE OR REPLACE FUNCTION is_open() RETURNS bool STABLE LANGUAGE sql AS 'SELECT false'", [QUERY]),
    ("ALTER TABLE cards OWNER TO alice; ALTER TABLE cards ENABLE ROW LEVEL SECURITY", "ALTER TABLE cards FORCE ROW LEVEL SECURITY", [QUERY]),
    (VIEW, f"CREATE OR REPLACE VIEW numbers AS {QUERY} {OWN_ROWS}", ["SELECT * FROM numbers"]),
    (f"{VIEW}; {POLICY}(false)", "ALTER VIEW numbers OWNER TO readers_{index}", ["SELECT * FROM numbers"]),
    (f"CREATE {FUNCTION}$$", "ALTER FUNCTION list_numbers() SECURITY INVOKER", ["SELECT * FROM list_numbers()"]),
    (f"CREATE {FUNCTION}$$", f"CREATE OR REPLACE {FUNCTION} {OWN_ROWS}$$", ["SELECT * FROM list_numbers()"]),
    (GRANT, REVOKE, ["CREATE TABLE copies AS SELECT number::int FROM cards WHERE tenant = 'bob'"]),
    (f"""{GRANT}; CREATE TABLE notes (body text); GRANT INSERT ON notes TO alice;
         CREATE FUNCTION show_number() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE '%', ({QUERY} WHERE tenant = 'bob'); END $$;
         CREATE TRIGGER show BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION show_number()""", REVOKE, ["INSERT INTO notes VALUES ('')"]),
    ("ALTER TABLE cards OWNER TO readers_{index}", REVOKE, ["ALTER TABLE cards ADD CHECK (tenant = 'alice' OR number::int > 0)"]),
]
EXTENSIONS = [
    (POLICY + "(true)", "CREATE POLICY own_rows ON cards USING (tenant = current_user); CREATE INDEX ON cards (number)", [QUERY]),
    (POLICY + "(true)", "CREATE POLICY others ON cards AS RESTRICTIVE TO bob USING (false)", [QUERY]),
    (f"{GRANT}; {VIEW}", f"CREATE OR REPLACE VIEW numbers AS {QUERY} {OWN_ROWS}", ["SELECT * FROM numbers"]),
    (f"CREATE {FUNCTION}$$", "GRANT EXECUTE ON FUNCTION list_numbers() TO bob", ["SELECT * FROM list_numbers()"]),
]


def read_output(connection, statements):
    try:
        execute_each(connection, *statements[:-1])
        cursor = connection.execute(statements[-1])
        return str(cursor.fetchall() if cursor.description else None)
    except psycopg.Error as error:
        return f"{error.sqlstate} {error.diag.message_primary}"


def reproduce(is_control):
    violations = []
    with open_sessions(1) as (cluster, administrator):
        execute_each(administrator, "CREATE ROLE alice LOGIN PASSWORD 'password'", "CREATE ROLE bob")
        reader = support.connect(cluster.urls[1], user="alice", password="password")
        for index, case in enumerate(RESTRICTIONS + EXTENSIONS):
            setup, change, statements = case
            execute_each(administrator, SCHEMA.format(index=index), setup.format(index=index))
            execute_each(reader, f"SET search_path = case_{index}", "BEGIN", "SELECT 1")
            if not is_control:
                administrator.execute(change.format(index=index))
            output = read_output(reader, statements)
            if ("secret" in output) != (is_control or case in EXTENSIONS):
                violations.append(f"after {change}, {statements} gave {output}")
            try_execute(reader, "ROLLBACK")
    return violations


support.run_reproduction(reproduce)
