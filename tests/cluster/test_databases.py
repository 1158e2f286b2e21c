"""Databases share nothing but roles."""

import re
import subprocess

import psycopg
import pytest

from support.cluster import run_snapshard
from test_archive import Archive, enable_archive
from test_change_feed import CREATE_SLOT, open_feed
from test_standby import create_standby, wait_until_applied

SCHEMA = """
    CREATE EXTENSION citext;
    CREATE TABLE users (id serial PRIMARY KEY, email citext UNIQUE);
    INSERT INTO users (email) VALUES ('A@' || current_database());
    CREATE MATERIALIZED VIEW emails AS SELECT email FROM users WHERE email LIKE 'a%';
    CREATE MATERIALIZED VIEW empty AS TABLE emails WITH NO DATA;
    CREATE UNIQUE INDEX ON emails (email);
    COMMENT ON MATERIALIZED VIEW emails IS 'Of all users'; GRANT SELECT ON emails TO PUBLIC;
    INSERT INTO users (email) VALUES ('Another')"""


def get_outcome(connection, statement):
    try:
        cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return error.sqlstate


def get_database_url(cluster, name):
    return f"/{name}".join(cluster.get_urls()[0].rsplit("/snapshard", 1))


def run_scenario(url):
    def connect(**parameters):
        return psycopg.connect(url, autocommit=True, **parameters)

    def run(connection, *statements):
        outcomes.extend((text, get_outcome(connection, text)) for text in statements)

    outcomes = []
    administrator = connect()
    run(administrator, "CREATE USER tester PASSWORD 'secret'")
    tester = connect(user="tester", password="secret")
    run(tester, "CREATE DATABASE first", "ALTER ROLE tester CREATEDB")
    run(administrator, "ALTER ROLE tester CREATEDB", "CREATE DATABASE second TEMPLATE template0",
        "CREATE DATABASE second", "SELECT 1; CREATE DATABASE third", "DROP DATABASE third",
        "DO 'BEGIN CREATE DATABASE third; END'", "DROP DATABASE IF EXISTS third")
    run(tester, "CREATE DATABASE first ENCODING 'unicode'", "DROP DATABASE second WITH (FORCE)",
        "ALTER DATABASE first SET lock_timeout = 77", "ALTER DATABASE second SET lock_timeout = 1")
    first = connect(dbname="first", user="tester", password="secret")
    second = connect(dbname="second")
    for connection in (first, second):
        connection.add_notify_handler(lambda notification: outcomes.append(notification.payload))
        run(connection, "TABLE users", SCHEMA, "SELECT id, email::text FROM users ORDER BY id",
            "CREATE SCHEMA own", "SHOW lock_timeout", "SELECT pg_try_advisory_lock(1)",
            "SELECT count(*) FROM pg_class WHERE relname = 'users'")
    run(first, "LISTEN events", "CREATE ROLE other")
    assert get_outcome(first, f"ALTER SCHEMA own OWNER TO {administrator.info.user}") == "42501"
    run(second, "NOTIFY events, 'second'", "GRANT SELECT ON users TO tester",
        "DROP DATABASE second", "SELECT pg_database_size('first') > 0")
    run(first, "SELECT pg_sleep(0.2)", "DROP SCHEMA public CASCADE", "CREATE SCHEMA public",
        "SELECT datname FROM pg_database WHERE datdba = 'tester'::regrole")
    run(administrator, "DROP ROLE tester", "DROP DATABASE first",
        "DROP DATABASE first WITH (FORCE)", "DROP ROLE tester")
    second.close()
    run(administrator, "DROP DATABASE second", "DROP ROLE tester", "CREATE DATABASE second")
    with connect(dbname="second") as recreated:
        run(recreated, "TABLE users")
    run(administrator, "DROP DATABASE second")
    return outcomes


def test_statements_have_the_results_of_postgresql(cluster, postgresql_url):
    assert run_scenario(cluster.get_urls()[0]) == run_scenario(postgresql_url)


@pytest.mark.parametrize("tool", ["backup", "pg_dump"])
def test_a_database_survives_a_restart_a_resize_and_a_copy(start_cluster, tmp_path, tool):
    cluster = start_cluster(coordinators=1, event_loops=1)
    cluster.connect().execute("CREATE DATABASE source")
    cluster.connect(dbname="source").execute(SCHEMA)
    cluster.run("down")
    cluster.run("up")
    cluster.run("resize", "--groups", 1)
    target_url = cluster.get_urls()[0]
    source_url = get_database_url(cluster, "source")
    if tool == "backup":
        result = run_snapshard("backup", "--single-database", "--url", source_url,
                               tmp_path / "backup")
        assert 'database "snapshard" is not included' in result.stderr
        run_snapshard("restore", "--url", target_url, tmp_path / "backup")
    else:
        subprocess.run(["psql", "-Xq", "-vON_ERROR_STOP=1", target_url], check=True,
                       input=subprocess.check_output(["pg_dump", source_url]))
    target = cluster.connect()
    # pg_dump refreshes a materialized view, and a backup has its rows.
    assert get_outcome(target, "SELECT email::text FROM emails ORDER BY 1") == [
        ("A@source",), ("Another",)][:1 if tool == "backup" else 2]
    assert get_outcome(target, "TABLE empty") == "55000"
    assert get_outcome(target, "INSERT INTO users (email) VALUES ('ANOTHER')") == "23505"


def test_a_backup_has_every_database(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, event_loops=1)
    directory_names = {"second": "second", "../third": "%2E%2E%2Fthird"}
    for name in directory_names:
        cluster.connect().execute(f'CREATE DATABASE "{name}"')
        cluster.connect(dbname=name).execute(SCHEMA)
    run_snapshard("backup", "--url", cluster.get_urls()[0], tmp_path / "backup")
    result = run_snapshard("restore", "--url", cluster.get_urls()[0], tmp_path / "backup")
    for index, (name, directory_name) in enumerate(directory_names.items()):
        directory = tmp_path / "backup/databases" / directory_name
        assert f"{directory} has another database" in result.stderr
        cluster.connect().execute(f"CREATE DATABASE copy_{index}")
        run_snapshard("restore", "--url", get_database_url(cluster, f"copy_{index}"), directory)
        assert get_outcome(cluster.connect(dbname=f"copy_{index}"),
                           "SELECT email::text FROM emails") == [(f"A@{name}",)]


def test_an_archive_restores_every_database_after_an_erasure(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, event_loops=1)
    archive = Archive(tmp_path / "archive")
    archive.location.mkdir()
    enable_archive(cluster, archive.location)
    archive.wait_until_archived()
    cluster.connect().execute("CREATE DATABASE source")
    source = cluster.connect(dbname="source")
    source.execute(SCHEMA)
    source.execute("VACUUM FULL")
    archive.wait_until_archived()
    with archive.restore(tmp_path / "restored", "--latest") as restored:
        for query in ("SELECT email::text FROM users ORDER BY 1", "SELECT count(*) FROM emails"):
            assert (restored.connect(dbname="source").execute(query).fetchall() ==
                    source.execute(query).fetchall())


def test_two_databases_with_shared_roles_are_restored_into_one_cluster(start_cluster, tmp_path):
    source, target = (start_cluster(groups=1, coordinators=1) for _ in range(2))
    names = ["snapshard", "second"]
    for cluster in (source, target):
        cluster.connect().execute("CREATE DATABASE second")
    source.connect().execute("""
        CREATE ROLE "a "" TO b"; CREATE USER teller CREATEDB PASSWORD 'old';
        GRANT "a "" TO b" TO teller; ALTER ROLE teller SET lock_timeout = '1h';
        ALTER ROLE ALL SET statement_timeout = '2h';
        ALTER ROLE teller IN DATABASE second SET lock_timeout = '3h'""")
    for name in names:
        source.connect(dbname=name).execute(SCHEMA + '; GRANT SELECT ON users TO "a "" TO b"')
        run_snapshard("backup", "--url", get_database_url(source, name), tmp_path / name)
        result = run_snapshard("restore", "--url", get_database_url(target, name), tmp_path / name)
        assert "different definition" not in result.stderr
    query = "SELECT sql FROM snapshard_backup_steps WHERE sql NOT LIKE 'SELECT setval%' ORDER BY 1"
    for name in names:
        for text in (query, "SELECT id, email::text FROM users ORDER BY id"):
            assert (target.connect(dbname=name).execute(text).fetchall() ==
                    source.connect(dbname=name).execute(text).fetchall())
    target.run("verify")

    target.connect().execute("ALTER ROLE teller NOLOGIN; ALTER ROLE ALL SET statement_timeout = 0")
    target.connect().execute("CREATE DATABASE third")
    expected_statements = target.connect().execute(query).fetchall()
    arguments = ["restore", "--url", get_database_url(target, "third"), tmp_path / "second"]
    assert "instead of: ALTER ROLE teller LOGIN" in run_snapshard(*arguments).stderr
    assert target.connect().execute(query).fetchall() == expected_statements
    assert "database is not empty" in run_snapshard(*arguments, check=False).stderr


def test_a_resize_moves_the_rows_and_entries_of_every_database(start_cluster):
    cluster = start_cluster(groups=3, coordinators=1)
    cluster.connect().execute("CREATE DATABASE second")
    for name in ("snapshard", "second"):
        cluster.connect(dbname=name).execute("""
            CREATE TYPE color AS ENUM ('red');
            CREATE TABLE codes (code citext PRIMARY KEY, color color) DISTRIBUTE BY REPLICATION;
            CREATE TABLE items (id int PRIMARY KEY, code citext UNIQUE REFERENCES codes);
            INSERT INTO codes SELECT g::text, 'red' FROM generate_series(1, 500) g;
            INSERT INTO items SELECT g, g::text FROM generate_series(1, 500) g""")
    for group_count in (2, 1):
        cluster.run("resize", "--groups", group_count)
        output = cluster.run("verify").stdout
        assert len(re.findall(r"Checked 2 tables with \d+ rows and 500 index", output)) == 2, output
        assert get_outcome(cluster.connect(dbname="second"),
                           "SELECT count(*) FROM items JOIN codes USING (code)") == [(500,)]


def test_a_standby_follows_a_created_database(start_cluster, tmp_path):
    cluster = start_cluster(groups=1, coordinators=1)
    archive = Archive(tmp_path / "archive")
    archive.location.mkdir()
    enable_archive(cluster, archive.location)
    with create_standby(archive, tmp_path) as standby:
        cluster.connect().execute("CREATE DATABASE second")
        cluster.connect(dbname="second").execute(SCHEMA)
        wait_until_applied(standby)
        assert get_outcome(standby.connect(dbname="second"), "SELECT count(*) FROM users") == [(2,)]


def test_the_feed_and_vacuum_full_name_their_database(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    connection = cluster.connect()
    connection.execute("CREATE DATABASE second")
    second = cluster.connect(dbname="second")
    schema = "CREATE TABLE t (id int PRIMARY KEY)"
    second.execute(f"{schema}; CREATE PUBLICATION feed FOR ALL TABLES")
    notices = []
    second.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    second.execute("VACUUM FULL")
    assert 'VACUUM FULL erases dropped columns only in database "second"' in notices
    assert get_outcome(second, CREATE_SLOT) == "0A000"
    with open_feed(cluster.get_urls()[0], connection, schema) as feed:
        assert get_outcome(second, "SELECT database FROM pg_replication_slots") == [("snapshard",)]
        second.execute("INSERT INTO t VALUES (1)")
        assert feed.read_changes(connection) == []


@pytest.mark.parametrize("level", ["repeatable read", "read committed"])
def test_ddl_in_different_databases_does_not_conflict(start_cluster, level):
    cluster = start_cluster(groups=1)
    cluster.connect().execute("CREATE DATABASE other")
    statements = ["CREATE TABLE t (id int); INSERT INTO t VALUES (1)", "CREATE VIEW v AS TABLE t",
                  "ALTER TABLE t RENAME id TO n", "CREATE TABLE IF NOT EXISTS t (); LOCK TABLE t"]
    first = cluster.connect()
    with psycopg.connect(get_database_url(cluster, "other"), autocommit=True) as second:
        first.execute(f"BEGIN ISOLATION LEVEL {level}")
        for statement in statements:
            first.execute(statement)
            second.execute(statement)
        first.execute("COMMIT")
        for connection in (first, second):
            assert connection.execute("TABLE v").fetchall() == [(1,)]
