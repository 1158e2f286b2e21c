"""The expressions that release 0.5.0 stored keep Unicode's letter case under the collation C."""

import subprocess

import psycopg
import pytest

from support.cluster import reserve_cluster, run_snapshard
from support.postgresql import PROGRAM_DIRECTORY
from support.releases import get_released_binary

TABLE = """
    CREATE TABLE {0} (id int PRIMARY KEY, code text COLLATE "C" CHECK (upper(code) <> 'Ö'),
        plain text,
        converted text GENERATED ALWAYS AS (upper(lower(code)) || convert_code(code)) STORED,
        mixed text GENERATED ALWAYS AS (upper(plain COLLATE "C") || upper(plain)) STORED,
        is_mixed bool GENERATED ALWAYS AS (code ILIKE 'É' OR plain ~* 'Ä') STORED, tag text);
    CREATE UNIQUE INDEX ON {0} (lower(code));
    CREATE INDEX ON {0} (convert_code(code));
    CREATE TRIGGER tag BEFORE INSERT ON {0} FOR EACH ROW WHEN (NEW.code ILIKE 'Ü')
        EXECUTE FUNCTION add_tag();
    INSERT INTO {0} VALUES (1, 'é', 'é');
    CREATE TABLE {0}_clauses (id int, code text COLLATE "C", portable text COLLATE "POSIX",
        CONSTRAINT combined CHECK (upper(code COLLATE "C" || portable) <> 'Ö'),
        CONSTRAINT inlined CHECK (convert_with_clause(code) <> 'Ä'));
    CREATE UNIQUE INDEX ON {0}_clauses (id, convert_with_clause(code));
    INSERT INTO {0}_clauses VALUES (1, 'É')"""
FUNCTIONS = """
    CREATE FUNCTION convert_code(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper($1)';
    CREATE FUNCTION convert_with_clause(text) RETURNS text LANGUAGE sql IMMUTABLE
        AS 'SELECT upper($1 COLLATE "C")';
    CREATE FUNCTION add_tag() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN NEW.tag := 'tagged'; RETURN NEW; END $$"""


def check_clauses(connection, table, is_ascii_only):
    """Checks the expressions for which a backup of release 0.5.0 has COLLATE "C"."""
    def insert_code(code):
        """Returns the row count, or the name of the violated check."""
        try:
            with connection.transaction(force_rollback=True):
                return connection.execute(f"""INSERT INTO {table}_clauses VALUES (1, '{code}', '')
                    ON CONFLICT (id, convert_with_clause(code)) DO NOTHING""").rowcount
        except psycopg.errors.CheckViolation as error:
            return error.diag.constraint_name

    expected = [1, 1, 1] if is_ascii_only else [0, "combined", "inlined"]
    assert [insert_code(code) for code in "éöä"] == expected


def check_table(connection, table, is_ascii_only):
    def insert_row(values):
        """Returns the row, None after a conflict, or the SQLSTATE of an error."""
        try:
            with connection.transaction(force_rollback=True):
                return connection.execute(f"""INSERT INTO {table} VALUES (2, {values})
                    ON CONFLICT (lower(code)) DO NOTHING RETURNING converted, mixed, is_mixed, tag
                """).fetchone()
        except psycopg.IntegrityError as error:
            return error.sqlstate

    actual = [connection.execute(f"SELECT converted, mixed, is_mixed FROM {table}").fetchone(),
              insert_row("'É', ''"), insert_row("'ö', ''"), insert_row("'ü', 'ä'")]
    assert actual == (
        [("éé", "éÉ", False), ("ÉÉ", "", True, None), ("öö", "", False, None),
         ("üü", "äÄ", True, None)]
        if is_ascii_only else [("ÉÉ", "ÉÉ", True), None, "23514", ("ÜÜ", "ÄÄ", True, "tagged")])
    for condition, expected_rows in [("= 'é'", [(1,)]), ("= 'É'", []), ("IN ('é', 'x')", [(1,)])]:
        query = f"SELECT id FROM {table} WHERE lower(code) {condition}"
        assert connection.execute(query).fetchall() == expected_rows
        assert f"{table}_lower_idx" in str(connection.execute(f"EXPLAIN {query}").fetchall())


def check_cluster(cluster, has_new_table=True, keeps_old_bodies=True):
    connection = cluster.connect()
    if keeps_old_bodies:
        check_clauses(connection, "old_codes", is_ascii_only=False)
    check_table(connection, "old_codes", is_ascii_only=False)
    if has_new_table:
        check_table(connection, "new_codes", is_ascii_only=True)
        check_clauses(connection, "new_codes", is_ascii_only=True)
    assert connection.execute("SELECT upper(code) FROM old_codes").fetchone() == ("é",)
    cluster.run("verify")


def copy_database(source_url, path, **options):
    """Writes a backup and a dump into the new directory `path`."""
    path.mkdir()
    run_snapshard("backup", "--url", source_url, path / "backup", **options)
    subprocess.run([PROGRAM_DIRECTORY / "pg_dump", "--file", path / "dump.sql", source_url],
                   check=True)


@pytest.mark.xdist_group("collation-upgrade")
def test_stored_expressions_keep_their_letter_case(tmp_path, start_cluster, postgresql_url):
    old_binary = get_released_binary("85d957d2")
    with reserve_cluster(tmp_path / "source", 1, 1) as source:
        source.run("up", "--groups", 1, "--coordinators", 1, "--event-loops", 1,
                   "--port", source.first_port, binary=old_binary)
        source.connect().execute(f"{FUNCTIONS}; {TABLE.format('old_codes')}")
        copy_database(source.get_urls()[0], tmp_path / "old", binary=old_binary)
        source.run("down", binary=old_binary)
        source.run("up")
        check_table(source.connect(), "old_codes", is_ascii_only=False)
        source.run("raise-version")
        source.connect().execute(TABLE.format("new_codes"))
        check_cluster(source)
        copy_database(source.get_urls()[0], tmp_path / "new")

    target = start_cluster(groups=1, coordinators=1)
    url = target.get_urls()[0]
    psql = [PROGRAM_DIRECTORY / "psql", "--set=ON_ERROR_STOP=1"]
    for name, setting in [("old", "on"), ("new", "off")]:
        load_dump = [*psql, "-c", f"SET snapshard.legacy_letter_case = {setting}",
                     "--file", tmp_path / name / "dump.sql", url]
        for is_dump in False, True:
            if is_dump:
                subprocess.run(load_dump, check=True)
            else:
                run_snapshard("restore", "--url", url, tmp_path / name / "backup")
            # A dump has no inlined bodies, so they are bound again under `setting`.
            check_cluster(target, has_new_table=name == "new",
                          keeps_old_bodies=not is_dump or setting == "on")
            target.connect().execute("""
                DROP TABLE IF EXISTS old_codes, old_codes_clauses, new_codes, new_codes_clauses;
                DROP FUNCTION convert_code, convert_with_clause, add_tag""")

    with psycopg.connect(postgresql_url, autocommit=True) as connection:
        connection.execute("CREATE ROLE snapshard")
        connection.execute("CREATE DATABASE postgres_unicode TEMPLATE template0 LC_CTYPE 'C.UTF-8'")
    reference_url = f"{postgresql_url}_unicode"
    subprocess.run([*psql, "--file", tmp_path / "new/dump.sql", reference_url], check=True)
    with psycopg.connect(reference_url) as connection:
        rows = connection.execute("""SELECT converted, mixed, is_mixed FROM old_codes
            UNION ALL SELECT converted, mixed, is_mixed FROM new_codes""").fetchall()
    assert rows == [("ÉÉ", "ÉÉ", True), ("éé", "éÉ", False)]
