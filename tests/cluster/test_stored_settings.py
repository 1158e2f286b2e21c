"""ALTER ROLE and ALTER DATABASE with SET or RESET, compared with PostgreSQL."""

import os
import signal

import psycopg
import pytest

from support.cluster import pause_processes
from test_backup import run_tool

SETUP = """
CREATE ROLE finance LOGIN PASSWORD 'finance';
CREATE ROLE migrator LOGIN PASSWORD 'migrator';
CREATE SCHEMA books AUTHORIZATION migrator;
GRANT USAGE ON SCHEMA books TO finance;
"""
SETTINGS_QUERY = """
    SELECT setdatabase <> 0, rolname, lower(setconfig::text), lower(rolconfig::text)
    FROM pg_db_role_setting LEFT JOIN pg_roles r ON r.oid = setrole ORDER BY 2"""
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
    (None, "BEGIN; ALTER ROLE finance RESET ALL; ROLLBACK"),
    ("migrator", "ALTER ROLE finance RESET statement_timeout"),
    ("migrator", "ALTER ROLE ALL SET statement_timeout = 1"),
    ("migrator", "ALTER DATABASE {database} RESET ALL"),
    ("migrator", "ALTER ROLE migrator SET log_min_duration_statement = 1"),
    ("migrator", "ALTER ROLE CURRENT_USER SET lock_timeout = '3s'"),
    (None, "ALTER ROLE migrator SET log_min_duration_statement = '5s'"),
    ("migrator", "SHOW lock_timeout"),
    ("migrator", "ALTER ROLE migrator RESET ALL"),
    (None, "ALTER ROLE finance SET statement_timeout TO DEFAULT"),
    (None, "ALTER DATABASE {database} RESET lock_timeout"),
    (None, SETTINGS_QUERY),
    (None, "CREATE ROLE temporary; ALTER ROLE temporary SET lock_timeout = 1"),
    (None, "DROP ROLE temporary; CREATE ROLE temporary"),
    (None, SETTINGS_QUERY),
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


@pytest.mark.parametrize("setting, expected_code", [
    ("role = migrator", "0A000"),
    ("default_transaction_isolation = strict", "22023"),
    pytest.param(f"app.note = '{'x' * 20_000}'", "54000", id="size"),
])
def test_refused_settings(cluster, step_results, setting, expected_code):
    assert run_step(cluster.get_urls()[0], None,
                    f"ALTER ROLE finance SET {setting}") == expected_code


def test_backup_has_the_defaults(cluster, step_results, start_cluster, tmp_path):
    source_url, target = cluster.get_urls()[0], start_cluster(groups=1, coordinators=1)
    assert "ALTER ROLE" == run_step(
        source_url, None,
        "CREATE TABLE terms AS SELECT interval '-1 day -2 hours' AS term;"
        "ALTER ROLE ALL SET IntervalStyle = iso_8601;"
        "ALTER ROLE ALL SET default_transaction_read_only = on;"
        "ALTER ROLE CURRENT_USER SET search_path = '';"
        "ALTER ROLE ALL SET default_transaction_isolation = 'read committed'")
    run_tool("backup", cluster, tmp_path / "backup")
    run_tool("restore", target, tmp_path / "backup")
    for query in (SETTINGS_QUERY, "SELECT term::text FROM public.terms"):
        expected_rows = run_step(source_url, None, query)
        assert isinstance(expected_rows, list) and expected_rows
        assert run_step(target.get_urls()[0], None, query) == expected_rows


def test_administrator_logs_in_without_the_manager(cluster, step_results):
    pids = [node["pid"] for node in cluster.get_nodes(role="manager")]
    pause_processes(pids)
    try:
        assert run_step(cluster.get_urls()[0], None, "SHOW statement_timeout") == [("1min",)]
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
