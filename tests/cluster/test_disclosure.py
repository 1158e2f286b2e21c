"""What a role without SELECT learns from errors, views and functions, against PostgreSQL."""

import contextlib

import psycopg
import pytest

# Every stored value, and no definition, contains it.
MARKER = "4111"
SETUP = """
CREATE USER outsider PASSWORD 'password';
CREATE USER writer PASSWORD 'password';
CREATE USER reader PASSWORD 'password';
CREATE TABLE cards (
  id bigint PRIMARY KEY, number text, status text NOT NULL, credit int CHECK (credit >= 0),
  slot int, UNIQUE (number, slot), UNIQUE (id, slot));
CREATE UNIQUE INDEX ON cards (lower(number), credit);
CREATE TABLE charges (id int PRIMARY KEY, card_id bigint, slot int,
                      FOREIGN KEY (card_id, slot) REFERENCES cards (id, slot) MATCH FULL);
CREATE TABLE tokens (card_id bigint, slot int, PRIMARY KEY (card_id, slot));
CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY, kind text NOT NULL);
CREATE VIEW card_numbers AS SELECT number FROM cards;
CREATE SEQUENCE receipts;
SELECT setval('receipts', 4111000), setval('events_id_seq', 4111000);
INSERT INTO cards VALUES (4111001, '4111 A', '4111 B', 1, 1), (4111002, '4111 A', '4111 C', 2, 2);
INSERT INTO charges VALUES (4111003, 4111001, 1);
INSERT INTO tokens VALUES (4111001, 1), (4111001, 2);
GRANT INSERT, UPDATE, DELETE ON cards, charges, tokens, events TO writer;
GRANT ALL ON cards, charges, tokens, events TO reader;
GRANT REFERENCES ON cards TO writer;
GRANT CREATE ON SCHEMA public TO PUBLIC;
"""
VIOLATIONS = [
    "UPDATE cards SET status = NULL",
    "UPDATE cards SET credit = -1",
    "UPDATE cards SET slot = 1",
    "UPDATE cards SET credit = 7",
    "UPDATE tokens SET slot = 7",
    "UPDATE charges SET slot = 7",
    "DELETE FROM cards",
    "INSERT INTO events DEFAULT VALUES",
    "WITH changed AS (UPDATE cards SET status = NULL) SELECT 1",
    "EXPLAIN ANALYZE UPDATE cards SET status = NULL",
    "SAVEPOINT s; UPDATE cards SET status = NULL",
]
OTHER_STATEMENTS = [
    "UPDATE charges SET slot = NULL",
    "UPDATE cards SET credit = number::int",
    "UPDATE cards SET (credit, slot) = (SELECT id, 1)",
    "UPDATE charges SET slot = 1 FROM cards",
    "DELETE FROM charges USING cards",
    "DELETE FROM tokens RETURNING 1",
    "DELETE FROM tokens RETURNING *",
    "DELETE FROM tokens RETURNING to_jsonb(tokens)",
    "DELETE FROM tokens WHERE tokens IS NOT NULL",
    "INSERT INTO tokens VALUES (1, 1) ON CONFLICT DO NOTHING",
    "INSERT INTO tokens VALUES (1, 1) ON CONFLICT (card_id, slot) DO NOTHING",
    "INSERT INTO tokens VALUES (1, 1) ON CONFLICT ON CONSTRAINT tokens_pkey DO NOTHING",
    "INSERT INTO tokens SELECT id, 9 FROM cards",
    "SELECT FROM cards WHERE false",
    "SELECT EXISTS (SELECT FROM cards)",
    "SELECT 1 FROM cards FOR UPDATE",
    "TABLE card_numbers",
    "TABLE receipts",
    "EXPLAIN TABLE cards",
    "COPY cards TO STDOUT",
    "COPY (TABLE cards) TO STDOUT",
    "DECLARE c CURSOR FOR TABLE cards",
    "PREPARE p AS TABLE cards; EXECUTE p",
    "CREATE TABLE copied AS TABLE cards",
    "CREATE TABLE copied (LIKE cards)",
    "CREATE TABLE probe (id bigint REFERENCES cards)",
    "CREATE VIEW mine AS TABLE cards; TABLE mine",
    "CREATE OR REPLACE VIEW card_numbers AS SELECT 'a'::text AS number",
    "CREATE UNIQUE INDEX ON cards (number)",
    "CREATE TABLE mine (id bigint DEFAULT nextval('receipts')); INSERT INTO mine DEFAULT VALUES",
    "ALTER TABLE cards ALTER number TYPE int USING number::int",
    "ALTER SEQUENCE receipts MAXVALUE 5",
    "COMMENT ON TABLE cards IS 'a'",
    "SELECT nextval('receipts')",
    "SELECT currval('receipts')",
    "SELECT setval('receipts', 1)",
    "SELECT pg_sequence_last_value('receipts')",
    "INSERT INTO events (kind) VALUES ('a'); SELECT currval('events_id_seq')",
    "INSERT INTO events (kind) VALUES ('a'); SELECT lastval()",
    "SET ROLE reader",
    "SELECT set_config('role', 'reader', false)",
    "SET log_min_duration_statement = 0",
    "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'reader'",
    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'reader'",
    """SELECT client_addr, client_port, backend_start, xact_start, query_start, state_change, state,
         query, backend_type FROM pg_stat_activity WHERE usename = 'reader'""",
    "SELECT sequencename, last_value FROM pg_sequences ORDER BY 1",
    "SELECT rolpassword, passwd FROM pg_roles, pg_user WHERE (rolname, usename) = (user, user)",
    *(
        f"SELECT DISTINCT {columns} FROM information_schema.{view} "
        f"WHERE {prefix}_schema = 'public' ORDER BY 1"
        for view, prefix, columns in [
            ("tables", "table", "table_name"),
            ("columns", "table", "table_name"),
            ("views", "table", "table_name, view_definition"),
            ("sequences", "sequence", "sequence_name"),
            ("key_column_usage", "table", "table_name"),
        ]
    ),
]


@contextlib.contextmanager
def connect_roles(url):
    """Yields the connections by role. That of the administrator has a query with MARKER open."""
    with contextlib.ExitStack() as stack:
        administrator = stack.enter_context(psycopg.connect(url, autocommit=True))
        administrator.execute(SETUP)
        administrator.execute(f"BEGIN; SELECT '{MARKER} D'")
        yield {
            role: stack.enter_context(psycopg.connect(url, user=role, password="password"))
            for role in ("outsider", "writer", "reader")
        }


@pytest.fixture(scope="module")
def sessions(cluster):
    with connect_roles(cluster.get_urls()[0]) as connections:
        yield connections


@pytest.fixture(scope="module")
def reference_sessions(postgresql_url):
    with connect_roles(postgresql_url) as connections:
        yield connections


def run_statement(connection, statement):
    """Rolls back, and returns the SQLSTATE and the error's texts, or None and the last rows."""
    try:
        cursor = connection.execute(statement)
        while cursor.nextset():
            pass
        return None, cursor.fetchall() if cursor.description else []
    except psycopg.Error as error:
        return error.sqlstate, str(error)
    finally:
        connection.rollback()


@pytest.mark.parametrize("role", ["outsider", "writer"])
@pytest.mark.parametrize("statement", VIOLATIONS + OTHER_STATEMENTS)
def test_a_statement_discloses_no_more_than_in_postgresql(
    sessions, reference_sessions, role, statement
):
    expected_sqlstate, expected_output = run_statement(reference_sessions[role], statement)
    sqlstate, output = run_statement(sessions[role], statement)
    assert sqlstate == expected_sqlstate, output
    assert MARKER not in str(output)
    assert sqlstate or output == expected_output


@pytest.mark.parametrize("statement", VIOLATIONS)
def test_a_role_with_select_sees_the_violating_values(sessions, statement):
    sqlstate, text = run_statement(sessions["reader"], statement)
    assert sqlstate.startswith("23") and MARKER in text


@pytest.mark.parametrize("role", ["outsider", "writer"])
def test_no_system_relation_has_a_stored_value_a_verifier_or_an_address(sessions, role):
    _, relations = run_statement(
        sessions[role],
        "SELECT oid::regclass::text FROM pg_class "
        "WHERE relkind IN ('r', 'v') AND relnamespace <> 'public'::regnamespace",
    )
    assert {("pg_stat_activity",), ("snapshard_nodes",), ("pg_sequences",)} <= set(relations)
    for (name,) in relations:
        sqlstate, output = run_statement(sessions[role], f"TABLE {name}")
        needs_superuser = name in ("snapshard_backup_steps", "snapshard_bucket_load")
        assert sqlstate == ("42501" if needs_superuser else None), name
        for text in (f"{MARKER} ", f"{MARKER}00", "SCRAM-SHA-256$", "127.0.0.1:"):
            assert text not in str(output), name
