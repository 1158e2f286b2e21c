"""Roles and privileges. The same steps run on PostgreSQL, which confirms the expected results."""

import contextlib

import psycopg
import pytest

SETUP = """
CREATE ROLE readers;
CREATE USER finance PASSWORD 'finance password' IN ROLE readers;
CREATE ROLE teller LOGIN PASSWORD 'teller password';
CREATE SCHEMA private;
CREATE TABLE private.secrets (id int);
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE entries (id int GENERATED ALWAYS AS IDENTITY, number serial);
CREATE TYPE state AS ENUM ('open');
CREATE DOMAIN amount AS int;
CREATE VIEW totals AS SELECT count(*) FROM accounts, private.secrets;
"""
DENIED = "42501"


def check_access_list(table, items):
    """Returns a query that fails unless the access list of `table` consists of `items`."""
    return (f"SELECT 1 / count(*) FROM pg_class "
            f"WHERE relname = '{table}' AND relacl::text = '{{{items}}}'")


# The role (None for the administrator), its statement, and the SQLSTATE if it fails.
STEPS = [
    ("teller", "SELECT 1 / count(*) FROM pg_roles u, pg_roles r "
               "WHERE u.rolname = 'finance' AND r.rolname = 'readers' "
               "AND pg_has_role('finance', r.oid, 'member') AND pg_has_role(u.oid, r.oid, 'usage') "
               "AND pg_has_role('finance', 'readers', 'member') "
               "AND pg_has_role(u.oid, 'readers', 'member') AND pg_has_role('teller', 'usage') "
               "AND NOT pg_has_role('readers', 'usage') AND NOT pg_has_role(r.oid, u.oid, 'usage') "
               "AND pg_has_role(10, u.oid, 'member') "
               "AND NOT pg_has_role(u.oid, 10, 'member')", None),
    ("teller", "SELECT pg_has_role('nobody', 'readers', 'member')", "42704"),
    ("teller", "SELECT pg_has_role('public', 'member')", "42704"),
    ("teller", "SELECT pg_has_role('finance', 'readers', 'select')", "22023"),
    ("finance", "SELECT count(*) FROM accounts", DENIED),
    ("finance", "WITH c AS (TABLE accounts) SELECT (SELECT 1 FROM c)", DENIED),
    (None, "GRANT SELECT ON ALL TABLES IN SCHEMA public, private TO readers", None),
    ("finance", "SELECT count(*) FROM accounts", None),
    ("finance", "TABLE private.secrets", DENIED),
    (None, "GRANT USAGE ON SCHEMA private TO PUBLIC", None),
    ("finance", "TABLE private.secrets", None),
    ("finance", "TABLE accounts FOR UPDATE", DENIED),
    ("finance", "INSERT INTO accounts VALUES (1)", DENIED),
    ("finance", "WITH d AS (DELETE FROM accounts) SELECT 1", DENIED),
    ("finance", "TRUNCATE accounts", DENIED),
    ("finance", "DROP TABLE accounts", DENIED),
    ("finance", "ALTER TABLE accounts ADD x int", DENIED),
    ("finance", "CREATE INDEX ON accounts (balance)", DENIED),
    ("finance", "CREATE TABLE copied AS TABLE accounts", DENIED),
    ("finance", "CREATE SCHEMA mine", DENIED),
    ("finance", "SELECT setval('entries_number_seq', 5)", DENIED),
    ("finance", "CREATE ROLE other", DENIED),
    ("finance", "ALTER ROLE finance SUPERUSER", DENIED),
    ("finance", "ALTER ROLE teller PASSWORD 'other'", DENIED),
    ("finance", "GRANT teller TO finance", DENIED),
    ("finance", "ALTER ROLE finance PASSWORD 'new password'", None),
    (None, "REVOKE readers FROM finance", None),
    ("finance", "SELECT count(*) FROM accounts", DENIED),
    # A view reads with the privileges of its owner.
    (None, "GRANT SELECT ON totals TO teller", None),
    ("teller", "TABLE totals", None),
    (None, "ALTER VIEW totals OWNER TO teller", None),
    ("teller", "TABLE totals", DENIED),
    # A write that reads the row also needs SELECT.
    (None, "GRANT INSERT, UPDATE, DELETE ON accounts, entries TO teller", None),
    ("teller", "INSERT INTO accounts VALUES (1)", None),
    ("teller", "UPDATE accounts SET balance = 1", None),
    ("teller", "INSERT INTO accounts VALUES (2) RETURNING id", DENIED),
    (
        "teller",
        "INSERT INTO accounts VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = 2",
        DENIED,
    ),
    ("teller", "UPDATE accounts SET balance = balance + 1", DENIED),
    ("teller", "UPDATE accounts SET balance = 1 RETURNING accounts", DENIED),
    ("teller", "DELETE FROM accounts WHERE (SELECT id = 1)", DENIED),
    ("teller", "INSERT INTO entries (number) VALUES (1)", None),
    ("teller", "INSERT INTO entries DEFAULT VALUES", DENIED),
    ("teller", "INSERT INTO entries VALUES (DEFAULT, 1), (DEFAULT, 2)", None),
    ("teller", "UPDATE entries SET id = DEFAULT", None),
    ("teller", "SELECT nextval('entries_id_seq')", DENIED),
    ("teller", "INSERT INTO entries (number) VALUES (nextval('entries_id_seq'))", DENIED),
    # No query can name an internal function.
    ("teller", """SELECT "(identity nextval)"('entries_id_seq')""", "42883"),
    ("teller", """SELECT * FROM pg_catalog."(identity nextval)"('entries_id_seq')""", "42883"),
    ("teller", """SELECT "(unwrap result)"(1, '')""", "42883"),
    ("teller", 'SELECT "update labels"(1)', "42883"),
    ("teller", """SELECT "json:member"('{}'::json, 'a')""", "42883"),
    (None, "GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO teller", None),
    ("teller", "INSERT INTO entries DEFAULT VALUES", None),
    (None, "GRANT CREATE ON SCHEMA public TO teller", None),
    ("teller", "CREATE TABLE notes (id int REFERENCES accounts)", DENIED),
    ("teller", "CREATE TABLE notes (id serial); GRANT ALL ON notes TO finance", None),
    ("teller", "ALTER TABLE notes OWNER TO finance", DENIED),
    ("finance", "TRUNCATE notes", None),
    (None, "GRANT USAGE ON accounts TO teller", "0LP01"),
    (None, "GRANT SELECT ON accounts TO missing", "42704"),
    (None, "GRANT readers TO teller; GRANT teller TO readers", "0LP01"),
    (None, "CREATE ROLE teller", "42710"),
    (None, "DROP ROLE finance", "2BP01"),
    (None, "DROP ROLE readers", "2BP01"),
    (
        None,
        "REVOKE ALL ON ALL TABLES IN SCHEMA public, private FROM readers; DROP ROLE readers",
        None,
    ),
    # An owner can lack privileges, and a change of owner moves the others.
    ("teller", "GRANT ALL ON notes TO teller; REVOKE UPDATE, DELETE ON notes FROM teller", None),
    ("teller", "INSERT INTO notes DEFAULT VALUES", None),
    ("teller", "DELETE FROM notes", DENIED),
    (None, check_access_list("notes", "teller=arDxt/teller,finance=arwdDxt/teller"), None),
    (None, "REVOKE DELETE ON notes FROM finance; ALTER TABLE notes OWNER TO finance", None),
    (None, check_access_list("notes", "finance=arwDxt/finance"), None),
    ("teller", "TABLE notes", DENIED),
    ("finance", "DELETE FROM notes", DENIED),
    ("finance", "REVOKE ALL ON notes FROM CURRENT_USER", None),
    ("finance", "SELECT 1 / count(*) FROM information_schema.tables WHERE table_name = 'notes'",
     None),
    ("finance", "GRANT DELETE ON notes TO finance; DELETE FROM notes", None),
    (None, "ALTER SEQUENCE notes_id_seq OWNER TO teller", "0A000"),
    (None, "ALTER SEQUENCE notes_id_seq OWNER TO finance", None),
    (None, "ALTER SCHEMA private OWNER TO finance; GRANT ALL ON SCHEMA private TO finance", None),
    (None, "ALTER SCHEMA private OWNER TO teller", None),
    ("finance", "CREATE TABLE private.other (id int)", DENIED),
    # The owner of a schema may drop its contents, but not alter them.
    (None, "CREATE INDEX by_id ON private.secrets (id); CREATE DOMAIN private.code int", None),
    ("teller", "ALTER TABLE private.secrets DROP id", DENIED),
    ("teller", "ALTER SCHEMA private RENAME TO finance", DENIED),
    ("teller", "DROP INDEX private.by_id; DROP DOMAIN private.code", None),
    ("teller", "DROP TABLE private.secrets CASCADE", None),
    # A new owner needs CREATE on the schema.
    (None, "GRANT finance TO teller; ALTER TYPE state OWNER TO teller", None),
    ("teller", "ALTER TYPE state OWNER TO finance", DENIED),
    (None, "GRANT CREATE ON SCHEMA public TO finance", None),
    ("teller", "ALTER TYPE state OWNER TO finance", None),
    # SESSION_USER is the login role.
    ("teller", "SET LOCAL ROLE finance; GRANT SELECT ON notes TO SESSION_USER", None),
    (None, check_access_list("notes", "finance=d/finance,teller=r/finance"), None),
    (None, "CREATE ROLE deputy SUPERUSER; GRANT deputy TO teller", None),
    ("teller", "SET LOCAL ROLE deputy; DROP ROLE teller", "55006"),
]


def run_steps(url):
    with contextlib.ExitStack() as stack:
        connections = {None: stack.enter_context(psycopg.connect(url, autocommit=True))}
        connections[None].execute(SETUP)
        for role in ("finance", "teller"):
            connection = psycopg.connect(
                url, user=role, password=f"{role} password", autocommit=True
            )
            connections[role] = stack.enter_context(connection)
        for role, statement, expected_sqlstate in STEPS:
            try:
                connections[role].execute(statement)
                sqlstate = None
            except psycopg.Error as error:
                sqlstate = error.sqlstate
            assert sqlstate == expected_sqlstate, (role, statement)


def test_privileges(cluster):
    url = cluster.get_urls()[0]
    run_steps(url)
    psycopg.connect(url, user="finance", password="new password").close()
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(url, user="finance", password="finance password")


def test_postgresql_gives_the_expected_results(postgresql_url):
    run_steps(postgresql_url)
