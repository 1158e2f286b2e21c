"""Databases share nothing but roles."""

import subprocess

import psycopg
import pytest

from support.cluster import run_snapshard
from test_archive import Archive, enable_archive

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
    source_url = "/source".join(target_url.rsplit("/snapshard", 1))
    if tool == "backup":
        result = run_snapshard("backup", "--url", source_url, tmp_path / "backup")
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
