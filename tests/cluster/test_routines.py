"""Functions and procedures: notices, limits, concurrency, backups and dumps."""

import random
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from test_backup import run_tool

VOID_OID = 2278
SCHEMA = """
CREATE SCHEMA books;
CREATE TYPE books.side AS ENUM ('debit', 'credit');
CREATE FUNCTION books.get_opening() RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT 100';
CREATE TABLE books.accounts (id int PRIMARY KEY,
                             balance bigint DEFAULT books.get_opening() CHECK (balance >= 0));
CREATE TABLE books.entries (id uuid PRIMARY KEY, account int, amount bigint);
CREATE FUNCTION books."Signed"(amount bigint, side books.side DEFAULT 'debit') RETURNS bigint
    LANGUAGE sql STABLE STRICT PARALLEL SAFE COST 2
    AS $$ SELECT CASE side WHEN 'debit' THEN -amount ELSE amount END -- $function$
    $$;
CREATE VIEW books.debts AS SELECT id, books."Signed"(balance) AS debt FROM books.accounts;
CREATE VIEW books.signs AS SELECT books."Signed"(1);
CREATE FUNCTION books."Signed"(int) RETURNS bigint LANGUAGE sql AS 'SELECT 0';
CREATE FUNCTION books.list_debts() RETURNS SETOF books.debts LANGUAGE sql SECURITY DEFINER
    SET search_path = books, "Other, Schema" SET lock_timeout = '5s' AS 'TABLE debts';
CREATE PROCEDURE books.transfer(source int, target int, amount bigint, OUT is_paid bool)
    LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM books.accounts WHERE id = least(source, target) FOR UPDATE;
    PERFORM FROM books.accounts WHERE id = greatest(source, target) FOR UPDATE;
    UPDATE books.accounts SET balance = balance + amount WHERE id = target;
    INSERT INTO books.entries VALUES (gen_random_uuid(), target, amount);
    UPDATE books.accounts SET balance = balance - amount WHERE id = source;
    INSERT INTO books.entries VALUES (gen_random_uuid(), source, books."Signed"(amount));
    is_paid := true;
EXCEPTION WHEN check_violation THEN
    is_paid := false;
END $$;
COMMENT ON PROCEDURE books.transfer IS 'It''s atomic';
REVOKE EXECUTE ON FUNCTION books.list_debts FROM PUBLIC;
INSERT INTO books.accounts SELECT generate_series(1, 4);
"""
DESCRIPTION_QUERY = """
    SELECT pg_get_functiondef(oid), obj_description(oid, 'pg_proc'),
        has_function_privilege('public', oid, 'execute')
    FROM pg_proc WHERE pronamespace = 'books'::regnamespace ORDER BY 1"""


@pytest.fixture
def books(connection):
    connection.execute(SCHEMA)
    yield connection
    connection.execute("DROP SCHEMA books CASCADE")


def check_copy(source, copy):
    for query in [DESCRIPTION_QUERY, "INSERT INTO books.accounts VALUES (5) RETURNING *",
                  "CALL books.transfer(5, 1, 7, NULL)", "TABLE books.signs",
                  "SELECT * FROM books.list_debts() ORDER BY id"]:
        assert copy.execute(query).fetchall() == source.execute(query).fetchall()


def test_backup_has_the_routines(cluster, books, start_cluster, tmp_path):
    target = start_cluster()
    run_tool("backup", cluster, tmp_path / "backup")
    run_tool("restore", target, tmp_path / "backup")
    with target.connect() as copy:
        check_copy(books, copy)


@pytest.mark.parametrize("target_name", ["postgresql", "snapshard"])
def test_pg_dump_has_the_routines(cluster, books, start_cluster, postgresql_url, target_name):
    target_url = postgresql_url if target_name == "postgresql" else start_cluster().get_urls()[0]
    script = subprocess.run(["pg_dump", "--no-owner", cluster.get_urls()[0]], check=True,
                            capture_output=True, text=True).stdout
    subprocess.run(["psql", "-qX", "-v", "ON_ERROR_STOP=1", target_url], input=script, check=True,
                   text=True)
    with psycopg.connect(target_url, autocommit=True) as copy:
        check_copy(books, copy)
        copy.execute("DROP SCHEMA books CASCADE")


@pytest.mark.parametrize("level", ["repeatable read", "read committed"])
def test_concurrent_calls_keep_the_books_balanced(cluster, books, level):
    def run_transfers(seed):
        generator = random.Random(seed)
        with cluster.connect() as client:
            client.execute(f"SET default_transaction_isolation = '{level}'")
            return sum(client.execute("CALL books.transfer(%s, %s, %s, NULL)",
                                      [*generator.sample(range(1, 5), 2), generator.randint(1, 150)]
                                      ).fetchone()[0] for _ in range(50))

    with ThreadPoolExecutor(6) as pool:
        paid_count = sum(pool.map(run_transfers, range(6)))
    assert 0 < paid_count < 300
    assert books.execute("SELECT count(*), sum(amount) FROM books.entries").fetchone() == (
        2 * paid_count, 0)
    assert books.execute("""
        SELECT DISTINCT balance - (SELECT sum(amount) FROM books.entries WHERE account = a.id)
        FROM books.accounts a""").fetchall() == [(100,)]


def test_void_parameter_stands_for_an_output_as_in_jdbc(books):
    for query, expected in [(b"SELECT * FROM books.get_opening($1) AS result", b"100"),
                            (b"CALL books.transfer(1, 2, 7, $1)", b"t")]:
        result = books.pgconn.exec_params(query, [None], [VOID_OID])
        assert (result.error_message, result.get_value(0, 0)) == (b"", expected)


@pytest.mark.parametrize("level", ["debug1", "log", "notice", "error"])
def test_notices_are_those_of_postgresql(connection, postgresql_connection, level):
    def collect_notices(client):
        notices = []
        client.add_notice_handler(lambda notice: notices.append(
            (notice.severity, notice.sqlstate, notice.message_primary, notice.message_hint)))
        client.execute(f"""SET client_min_messages = {level}; DO $$ BEGIN
            RAISE DEBUG 'a'; RAISE LOG 'b'; RAISE INFO '% and %', ARRAY[1], NULL;
            RAISE WARNING 'c' USING HINT = 'd'; RAISE NOTICE division_by_zero;
            FOR i IN 1..5000 LOOP RAISE NOTICE 'exceeds the output buffer: %', i; END LOOP;
            END $$""")
        return notices

    assert collect_notices(connection) == collect_notices(postgresql_connection)


@pytest.mark.parametrize("statements, expected_state", [
    ("LOOP END LOOP", "57014"),
    ("LOOP BEGIN PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP", "57014"),
    ("LOOP PERFORM FROM books.accounts; END LOOP", "57014"),
    ("IF n = 900 THEN LOOP END LOOP; END IF; "
     "BEGIN RETURN QUERY SELECT * FROM books.run(n + 1); EXCEPTION WHEN OTHERS THEN NULL; END",
     "57014"),
    ("RETURN QUERY SELECT * FROM books.run(n + 1)", "54001"),
    ("LOOP RETURN NEXT repeat('x', 1000000 + n); END LOOP", "53200"),
])
def test_unbounded_call_fails_only_its_statement(books, statements, expected_state):
    books.execute(f"""CREATE FUNCTION books.run(n int) RETURNS SETOF text LANGUAGE plpgsql
                      AS $$ BEGIN {statements}; END $$""")
    with books.transaction():
        books.execute("DELETE FROM books.accounts WHERE id = 1")
        with pytest.raises(psycopg.Error) as failure, books.transaction():
            books.execute("DELETE FROM books.accounts WHERE id = 2")
            if expected_state == "57014":
                books.execute("SET LOCAL statement_timeout = 300")
            books.execute("SELECT * FROM books.run(1)")
        assert failure.value.sqlstate == expected_state
        assert books.execute("SELECT count(*) FROM books.list_debts()").fetchone() == (3,)
