"""Temporary tables beside other sessions, backups, the feed and a standby."""

import subprocess

import psycopg
import pytest

from support.cluster import run_snapshard, wait_until
from test_archive import Archive, enable_archive
from test_change_feed import open_feed
from test_databases import get_outcome
from test_standby import create_standby, wait_until_applied

SECRET_TABLE = """CREATE TEMP TABLE drafts (id serial PRIMARY KEY, note text UNIQUE);
                  INSERT INTO drafts (note) SELECT 'SECRET' || generate_series(1, {})"""


def has_secret(directory):
    """grep skips a file that a running node has just removed."""
    return subprocess.run(["grep", "-rqs", "SECRET", directory]).returncode == 0


def check_session_ends(session, statement):
    with pytest.raises(psycopg.OperationalError, match="has invalidated a temporary table"):
        session.execute(statement)
    assert session.closed


def test_other_sessions_see_no_temporary_table_and_no_catalog_change(cluster, connection):
    connection.execute("CREATE TABLE public.drafts AS SELECT 'permanent' AS note")
    first, second, other = cluster.connect(0), cluster.connect(1), cluster.connect(1)
    # This transaction fails after any change of the catalog.
    connection.execute("BEGIN; CREATE ROLE temporary_tester")
    snapshot = other.execute("BEGIN; SELECT pg_export_snapshot()")
    snapshot.nextset()
    first.execute(SECRET_TABLE.format(1))
    second.execute(SECRET_TABLE.format(2))
    second.execute("CREATE TEMP TABLE dropped ON COMMIT DROP AS TABLE drafts")
    assert [get_outcome(session, "SELECT count(*) FROM drafts") for session in (first, second)] == [
        [(1,)], [(2,)]]
    importer = cluster.connect(0)
    importer.execute(f"BEGIN; SET TRANSACTION SNAPSHOT '{snapshot.fetchone()[0]}'; COMMIT")
    assert get_outcome(importer, "TABLE drafts") == [("permanent",)]
    assert get_outcome(importer, "TABLE pg_temp_1.drafts") == "42P01"
    assert get_outcome(importer, "SELECT 1 FROM pg_class WHERE relpersistence = 't'") == []
    connection.execute("COMMIT")
    other.execute("COMMIT")
    first.execute("DISCARD ALL")
    assert get_outcome(first, "TABLE drafts") == [("permanent",)]
    connection.execute("DROP TABLE public.drafts; DROP ROLE temporary_tester")


@pytest.mark.parametrize("level", ["repeatable read", "read committed"])
def test_a_transaction_with_temporary_ddl_survives_other_ddl(cluster, connection, level):
    session = cluster.connect(1)
    session.execute(f"BEGIN ISOLATION LEVEL {level}; {SECRET_TABLE.format(1)}; SAVEPOINT first")
    for statement in ("INSERT INTO drafts DEFAULT VALUES", "CREATE INDEX ON drafts (id, note)",
                      "TRUNCATE drafts", "ROLLBACK TO first", "COMMIT",
                      "INSERT INTO drafts DEFAULT VALUES"):
        connection.execute("CREATE OR REPLACE VIEW unrelated AS SELECT 1")
        session.execute(statement)
    assert get_outcome(session, "SELECT note FROM drafts ORDER BY id") == [("SECRET1",), (None,)]


@pytest.mark.parametrize("change, expected_outcome", [
    ("ALTER TYPE kind ADD VALUE 'b'", [("b", 2, 4)]),
    ("ALTER TYPE kind ADD VALUE 'b'; ALTER DOMAIN amount ADD CHECK (VALUE < 2)", "23514"),
    ("ALTER TYPE kind ADD VALUE 'b'; ALTER FUNCTION twice RENAME TO double", [("b", 2, 4)]),
    ("ALTER TYPE kind RENAME VALUE 'a' TO 'b'", None),
    ("DROP DOMAIN amount", None),
    ("CREATE OR REPLACE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1'",
     None),
])
def test_a_temporary_table_follows_its_types_or_ends_its_session(cluster, connection, change,
                                                                 expected_outcome):
    connection.execute("""DROP TYPE IF EXISTS kind, amount; DROP FUNCTION IF EXISTS twice, double;
        CREATE TYPE kind AS ENUM ('a'); CREATE DOMAIN amount AS int;
        CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1'""")
    session = cluster.connect(1)
    session.execute("""CREATE TEMP TABLE typed (kind kind, amount amount,
                           total int GENERATED ALWAYS AS (twice(amount)) STORED);
                       INSERT INTO typed VALUES ('a', 1)""")
    connection.execute(change)
    statement = "INSERT INTO typed VALUES ('b', 2) RETURNING *"
    if expected_outcome is None:
        check_session_ends(session, statement)
    else:
        assert get_outcome(session, statement) == expected_outcome


def test_a_temporary_table_gives_no_privilege(cluster, connection):
    connection.execute("""CREATE USER temporary_owner PASSWORD 'secret';
        CREATE TABLE limits AS SELECT 5 AS amount;
        CREATE FUNCTION get_limit() RETURNS int LANGUAGE plpgsql SECURITY DEFINER
        SET search_path = public AS 'BEGIN RETURN (TABLE limits); END'""")
    session = cluster.connect(user="temporary_owner", password="secret")
    session.execute("CREATE TEMP TABLE limits AS SELECT 1000 AS amount")
    assert get_outcome(session, "SELECT get_limit()") == "42501"
    connection.execute("ALTER FUNCTION get_limit SET search_path = public, pg_temp")
    assert get_outcome(session, "SELECT get_limit()") == [(5,)]

    connection.execute("REVOKE TEMPORARY ON DATABASE snapshard FROM PUBLIC")
    assert get_outcome(session, "CREATE TEMP TABLE denied ()") == "42501"
    connection.execute("GRANT TEMPORARY ON DATABASE snapshard TO PUBLIC")

    administrator = cluster.connect(1)
    administrator.execute("SET ROLE temporary_owner; CREATE TEMP TABLE owned (); RESET ROLE")
    connection.execute("DROP ROLE temporary_owner")
    check_session_ends(administrator, "TABLE owned")


def test_no_backup_feed_or_standby_has_a_temporary_row(start_cluster, tmp_path):
    cluster = start_cluster(groups=1)
    archive = Archive(tmp_path / "archive")
    archive.location.mkdir()
    enable_archive(cluster, archive.location)
    connection, session = cluster.connect(0), cluster.connect(1)
    with create_standby(archive, tmp_path) as standby, \
            open_feed(cluster.get_urls()[0], connection, "CREATE TABLE t (id int)") as feed:
        session.execute(SECRET_TABLE.format(3) + """;
            CREATE TEMP TABLE large AS SELECT 'SECRET' || generate_series(1, 5000);
            CREATE TABLE kept (id int); INSERT INTO kept SELECT id FROM drafts WHERE id = 1""")
        changes = feed.read_changes(connection)
        assert len(changes) == 1 and "SECRET" not in str(changes)
        wait_until_applied(standby)
        assert get_outcome(standby.connect(), "TABLE kept") == [(1,)]
        assert has_secret(cluster.directory / "data")
        assert not has_secret(standby.directory / "data")
    run_snapshard("backup", "--url", cluster.get_urls()[0], tmp_path / "backup")
    assert not any(b"drafts" in path.read_bytes()
                   for path in (tmp_path / "backup").rglob("*") if path.is_file())
    cluster.run("verify")


def test_a_restored_cluster_drops_the_temporary_rows(start_cluster, tmp_path):
    cluster = start_cluster(groups=1, coordinators=1)
    archive = Archive(tmp_path / "archive")
    archive.location.mkdir()
    enable_archive(cluster, archive.location)
    cluster.connect().execute(SECRET_TABLE.format(3))
    archive.wait_until_archived()
    with archive.restore(tmp_path / "restored", "--latest") as restored:
        def is_erased():
            restored.connect().execute("VACUUM FULL")
            return not has_secret(restored.directory / "data")
        wait_until(is_erased, timeout=120)


@pytest.mark.parametrize("level", ["repeatable read", "read committed"])
def test_commit_actions_follow_pipelines(cluster, level):
    session = cluster.connect(prepare_threshold=0)
    session.execute(f"SET default_transaction_isolation = '{level}'")
    session.execute("CREATE TEMP TABLE pending (id int PRIMARY KEY) ON COMMIT DELETE ROWS")
    for _ in range(20):
        with session.pipeline():
            session.execute("INSERT INTO pending VALUES (%s)", [1])
            cursor = session.execute("UPDATE pending SET id = id WHERE id = %s RETURNING id", [1])
        assert cursor.fetchall() == [(1,)]
        session.execute("INSERT INTO pending VALUES (%s)", [1])
    assert get_outcome(session, "TABLE pending") == []


def test_default_privileges_cannot_name_the_temporary_schema(cluster):
    """All sessions use one ID for that schema, so the grant would apply to their tables too."""
    session, other = cluster.connect(0), cluster.connect(1)
    session.execute("CREATE TEMP TABLE first ()")
    for schema in ("pg_temp", "pg_temp_1"):
        assert get_outcome(session, f"""ALTER DEFAULT PRIVILEGES IN SCHEMA {schema}
                                        GRANT SELECT ON TABLES TO PUBLIC""") == "0A000"
    other.execute("CREATE TEMP TABLE second ()")
    assert get_outcome(other, "SELECT relacl FROM pg_class WHERE relname = 'second'") == [(None,)]


@pytest.mark.parametrize("is_dropped_in_transaction", [False, True])
def test_a_new_role_inherits_no_temporary_grant_of_a_dropped_one(cluster, connection,
                                                                 is_dropped_in_transaction):
    connection.execute("CREATE ROLE grantee; CREATE ROLE bystander")
    session = cluster.connect(1)
    session.execute("""BEGIN ISOLATION LEVEL READ COMMITTED;
        CREATE TEMP TABLE granted AS SELECT 1 AS id; GRANT SELECT ON granted TO grantee, bystander;
        CREATE TEMP TABLE partial AS SELECT 1 AS id; GRANT SELECT (id) ON partial TO grantee;
        CREATE TEMP SEQUENCE numbers; GRANT USAGE ON SEQUENCE numbers TO grantee;
        CREATE TEMP TABLE secured AS SELECT 1 AS id; GRANT SELECT ON secured TO PUBLIC;
        ALTER TABLE secured ENABLE ROW LEVEL SECURITY;
        CREATE POLICY single ON secured TO grantee USING (true);
        CREATE POLICY shared ON secured TO grantee, bystander USING (true)""")
    if not is_dropped_in_transaction:
        session.execute("COMMIT")
    connection.execute("DROP ROLE grantee; CREATE ROLE grantee")
    statements = ["TABLE granted", "TABLE partial", "SELECT nextval('numbers')", "TABLE secured"]
    if is_dropped_in_transaction:
        assert get_outcome(session, statements[0]) == "40001"
    else:
        session.execute("SET ROLE grantee")
        assert [get_outcome(session, statement) for statement in statements] == [
            "42501", "42501", "42501", []]
        session.execute("SET ROLE bystander")
        assert [get_outcome(session, statement) for statement in statements] == [
            [(1,)], "42501", "42501", [(1,)]]
        assert get_outcome(session, "SELECT policyname FROM pg_policies") == [("shared",)]
    session.close()
    connection.execute("DROP ROLE grantee, bystander")


def test_the_name_of_a_temporary_serial_sequence_is_qualified(cluster):
    """Otherwise it denotes the permanent table's sequence if pg_temp is last in search_path."""
    session = cluster.connect()
    session.execute("""BEGIN; CREATE TABLE entries (id serial);
        CREATE TEMP TABLE entries (id serial); SET search_path = public, pg_temp;
        SELECT setval(pg_get_serial_sequence('pg_temp.entries', 'id'), 100)""")
    assert [get_outcome(session, f"INSERT INTO {schema}.entries DEFAULT VALUES RETURNING id")
            for schema in ("public", "pg_temp")] == [[(1,)], [(101,)]]
    session.execute("ROLLBACK")


def test_the_backup_steps_omit_the_temporary_objects_of_their_session(cluster):
    session = cluster.connect()
    query = "SELECT sql FROM snapshard_backup_steps ORDER BY step"
    expected_steps = session.execute(query).fetchall()
    session.execute(SECRET_TABLE.format(1))
    assert session.execute(query).fetchall() == expected_steps


def test_a_job_cannot_keep_its_progress_in_the_temporary_schema(cluster, connection):
    """Otherwise a call that is repeated on a new connection applies each batch again."""
    connection.execute("CREATE TABLE balances AS SELECT 1 AS id, 0 AS amount")
    outcomes = []
    for _ in range(2):
        with cluster.connect() as session:
            session.execute("CREATE TEMP TABLE due (id int PRIMARY KEY)")
            session.execute("INSERT INTO due VALUES (1)")
            outcomes.append(get_outcome(session, """CALL snapshard_run_job('credit', 'due',
                'UPDATE balances SET amount = amount + 1 FROM due
                 WHERE balances.id = due.id AND due.id BETWEEN $1 AND $2')"""))
    assert (outcomes, get_outcome(connection, "SELECT amount FROM balances")) == (
        ["0A000", "0A000"], [(0,)])
