"""Stored settings, connection limits and default privileges, compared with PostgreSQL."""

import concurrent.futures
import contextlib
import os
import signal
import threading

import psycopg
import pytest

from support.cluster import pause_processes, wait_until
from test_backup import run_tool

SETUP = """
CREATE ROLE finance LOGIN PASSWORD 'finance' CONNECTION LIMIT 5;
CREATE ROLE migrator LOGIN PASSWORD 'migrator';
CREATE SCHEMA books AUTHORIZATION migrator;
GRANT USAGE ON SCHEMA books TO finance;
"""
SETTINGS_QUERY = """
    SELECT setdatabase <> 0, rolname, setconfig, rolconfig, rolconnlimit
    FROM pg_db_role_setting LEFT JOIN pg_roles r ON r.oid = setrole ORDER BY 2"""
DEFAULT_PRIVILEGES_QUERY = """
    SELECT defaclrole::regrole::text, defaclnamespace <> 0, defaclobjtype, acl::text
    FROM pg_default_acl, unnest(defaclacl) acl ORDER BY 1, 2, 3, 4"""
# The role (None for the administrator) and its statement. Each has a new connection.
STEPS = [
    (None, "ALTER ROLE finance SET default_transaction_read_only = on"),
    (None, "ALTER ROLE finance SET statement_timeout = '30s'"),
    (None, "ALTER ROLE finance SET default_transaction_isolation = 'read committed'"),
    (None, """ALTER ROLE finance SET search_path = books, "Other, Schema", '$user'"""),
    (None, "ALTER ROLE finance SET TIME ZONE 'Europe/Warsaw'"),
    (None, "ALTER ROLE finance SET app.note = 'it''s; a \\ value'"),
    (None, "ALTER DATABASE {database} SET statement_timeout = '1min'"),
    (None, "ALTER DATABASE {database} SET lock_timeout = '2s'"),
    (None, SETTINGS_QUERY),
    ("finance", "SHOW statement_timeout"),
    ("migrator", "SHOW statement_timeout"),
    (None, "SHOW statement_timeout"),
    ("finance", "SELECT current_setting('lock_timeout'), current_setting('app.note'), "
                "current_setting('transaction_isolation'), current_setting('search_path'), "
                "current_setting('timezone'), current_schema"),
    ("finance", "SET statement_timeout = 1000; RESET statement_timeout; SHOW statement_timeout"),
    (None, "SET ROLE finance; SHOW statement_timeout"),
    ("finance", "CREATE TABLE mine (id int)"),
    (None, "ALTER ROLE finance SET statement_timeout = 'soon'"),
    (None, "ALTER ROLE finance SET no_such_parameter = 1"),
    (None, "ALTER ROLE finance SET server_version = 1"),
    (None, "ALTER ROLE nobody SET statement_timeout = 1"),
    (None, "ALTER DATABASE other SET statement_timeout = 1"),
    (None, "ALTER ROLE finance CONNECTION LIMIT -2"),
    (None, "BEGIN; ALTER ROLE finance RESET ALL; ROLLBACK"),
    ("migrator", "ALTER ROLE finance RESET statement_timeout"),
    ("migrator", "ALTER ROLE ALL SET statement_timeout = 1"),
    ("migrator", "ALTER DATABASE {database} RESET ALL"),
    ("migrator", "ALTER ROLE migrator CONNECTION LIMIT 3"),
    ("migrator", "ALTER ROLE migrator SET log_min_duration_statement = 1"),
    ("migrator", "ALTER ROLE CURRENT_USER SET lock_timeout = '3s'"),
    (None, "ALTER ROLE migrator SET log_min_duration_statement = '5s'"),
    ("migrator", "SHOW lock_timeout"),
    ("migrator", "ALTER ROLE migrator RESET ALL"),
    (None, "ALTER ROLE finance SET statement_timeout TO DEFAULT"),
    (None, "ALTER DATABASE {database} RESET lock_timeout"),
    (None, SETTINGS_QUERY),
    ("migrator", "CREATE TABLE books.old (id int)"),
    ("finance", "SET default_transaction_read_only = off; COMMIT; "
                "ALTER DEFAULT PRIVILEGES FOR ROLE migrator GRANT ALL ON TABLES TO finance"),
    ("migrator", "ALTER DEFAULT PRIVILEGES IN SCHEMA books GRANT SELECT, INSERT ON TABLES "
                 "TO finance"),
    ("migrator", "ALTER DEFAULT PRIVILEGES IN SCHEMA books REVOKE INSERT ON TABLES FROM finance"),
    (None, "ALTER DEFAULT PRIVILEGES FOR ROLE migrator GRANT SELECT ON SEQUENCES TO PUBLIC"),
    (None, "ALTER DEFAULT PRIVILEGES FOR ROLE migrator GRANT USAGE ON SCHEMAS TO finance"),
    (None, "ALTER DEFAULT PRIVILEGES GRANT USAGE ON TABLES TO finance"),
    (None, "ALTER DEFAULT PRIVILEGES IN SCHEMA books GRANT USAGE ON SCHEMAS TO finance"),
    (None, "ALTER DEFAULT PRIVILEGES IN SCHEMA missing GRANT SELECT ON TABLES TO finance"),
    (None, "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO nobody"),
    (None, DEFAULT_PRIVILEGES_QUERY),
    ("migrator", "CREATE TABLE books.new (id serial); CREATE VIEW books.report AS SELECT 1 AS n;"
                 "CREATE TABLE books.copied AS SELECT 2 AS n; CREATE SEQUENCE books.numbers"),
    (None, "CREATE TABLE books.foreign_owned (id int); CREATE SCHEMA other AUTHORIZATION migrator"),
    ("migrator", "CREATE TABLE other.new (id int)"),
    ("finance", "SELECT * FROM books.new, books.report, books.copied"),
    ("finance", "TABLE books.old"),
    ("finance", "TABLE books.foreign_owned"),
    ("finance", "TABLE other.new"),
    (None, "SELECT oid::regclass::text, acl::text FROM pg_class, unnest(relacl) acl "
           "WHERE relowner = 'migrator'::regrole ORDER BY 1, 2"),
    (None, "SELECT has_schema_privilege('finance', 'other', 'USAGE')"),
    (None, "CREATE ROLE temporary; ALTER ROLE temporary SET lock_timeout = 1; CREATE SCHEMA brief;"
           "ALTER DEFAULT PRIVILEGES IN SCHEMA brief GRANT SELECT ON TABLES TO temporary"),
    (None, "DROP ROLE temporary"),
    (None, "DROP SCHEMA brief; DROP ROLE temporary; CREATE ROLE temporary"),
    (None, SETTINGS_QUERY),
    (None, DEFAULT_PRIVILEGES_QUERY),
]


def connect(url, role=None, **parameters):
    login = {"user": role, "password": role} if role else {}
    return psycopg.connect(url, autocommit=True, **login, **parameters)


def run_step(url, role, statement):
    """Returns the rows of the last statement, or the SQLSTATE."""
    with connect(url, role) as connection:
        try:
            cursor = connection.execute(statement.format(database=connection.info.dbname))
        except psycopg.Error as error:
            return error.sqlstate
        while cursor.nextset():
            pass
        return cursor.fetchall() if cursor.description else cursor.statusmessage


@pytest.fixture(scope="module")
def step_results(cluster):
    urls = cluster.get_urls()
    run_step(urls[0], None, SETUP)
    return [run_step(urls[index % 2], *step) for index, step in enumerate(STEPS)]


def test_steps_match_postgresql(step_results, postgresql_url):
    run_step(postgresql_url, None, SETUP)
    for step, result in zip(STEPS, step_results):
        assert result == run_step(postgresql_url, *step), step


def test_start_up_option_overrides_a_stored_setting(cluster, step_results):
    with connect(cluster.get_urls()[0], "finance", options="-c timezone=UTC") as connection:
        assert connection.execute("SHOW timezone").fetchall() == [("UTC",)]


def test_backup_has_the_defaults(cluster, step_results, start_cluster, tmp_path):
    source_url, target = cluster.get_urls()[0], start_cluster(groups=1, coordinators=1)
    assert "ALTER ROLE" == run_step(
        source_url, None,
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO finance;"
        "ALTER ROLE CURRENT_USER SET search_path = '';"
        "ALTER ROLE ALL SET default_transaction_isolation = 'read committed'")
    run_tool("backup", cluster, tmp_path / "backup")
    run_tool("restore", target, tmp_path / "backup")
    for query in (SETTINGS_QUERY, DEFAULT_PRIVILEGES_QUERY,
                  "SELECT relname, relacl::text FROM pg_class WHERE oid >= 16384 ORDER BY 1"):
        expected_rows = run_step(source_url, None, query)
        assert isinstance(expected_rows, list) and len(expected_rows) > 1
        assert run_step(target.get_urls()[0], None, query) == expected_rows


def try_connect(url, role):
    try:
        return connect(url, role)
    except psycopg.OperationalError as error:
        assert f'too many connections for role "{role}"' in str(error)
        return None


def test_connection_limit_counts_all_coordinators(cluster):
    urls = cluster.get_urls()
    run_step(urls[0], None, "CREATE ROLE limited LOGIN PASSWORD 'limited'")
    with connect(urls[0], "limited"), connect(urls[1], "limited") as second:
        run_step(urls[0], None, "ALTER ROLE limited CONNECTION LIMIT 2")
        assert [try_connect(url, "limited") for url in urls] == [None, None]
        second.close()
        with wait_until(lambda: try_connect(urls[0], "limited")):
            assert try_connect(urls[1], "limited") is None
            run_step(urls[0], None, "ALTER ROLE limited SUPERUSER")
            connect(urls[1], "limited").close()


def test_concurrent_logins_get_exactly_the_limit(cluster):
    urls, barrier = cluster.get_urls(), threading.Barrier(16)
    run_step(urls[0], None, "CREATE ROLE pool LOGIN PASSWORD 'pool' CONNECTION LIMIT 5")

    def log_in(index):
        barrier.wait()
        return try_connect(urls[index % 2], "pool")

    with concurrent.futures.ThreadPoolExecutor(16) as executor, contextlib.ExitStack() as stack:
        connections = filter(None, list(executor.map(log_in, range(16))))
        assert len([stack.enter_context(connection) for connection in connections]) == 5


def test_sessions_of_a_lost_coordinator_do_not_count(start_cluster):
    cluster = start_cluster(groups=1)
    urls = cluster.get_urls()
    run_step(urls[0], None, "CREATE ROLE single LOGIN PASSWORD 'single' CONNECTION LIMIT 1")
    with contextlib.closing(connect(urls[1], "single")):
        cluster.kill("coordinator-1")
        connect(urls[0], "single").close()


def test_administrator_logs_in_without_the_manager(cluster, step_results):
    pids = [node["pid"] for node in cluster.get_nodes(role="manager")]
    pause_processes(pids)
    try:
        assert run_step(cluster.get_urls()[0], None, "SHOW statement_timeout") == [("1min",)]
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
