"""Unmodified clients. Most run against PostgreSQL too, and must observe the same."""

import re
import subprocess
import urllib.parse
from pathlib import Path

import psycopg
import pytest

import python_clients

PROGRAMS = Path(__file__).with_name("programs")
JDBC_DRIVER = "/usr/share/java/postgresql.jar"


def run_program(*arguments, **options):
    result = subprocess.run(
        list(map(str, arguments)), capture_output=True, text=True, timeout=600, **options
    )
    assert result.returncode == 0, f"{arguments}:\n{result.stdout}{result.stderr}"
    return result.stdout


def run_psql(url, *arguments, **options):
    return run_program("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", url, *arguments, **options)


@pytest.fixture(scope="module")
def urls(cluster, postgresql_url):
    """Snapshard and PostgreSQL, with the same user, database name and schema."""
    own = urllib.parse.urlsplit(cluster.get_urls()[0])
    with psycopg.connect(postgresql_url, autocommit=True) as connection:
        connection.execute(f"CREATE ROLE {own.username} SUPERUSER LOGIN PASSWORD 'reference'")
        connection.execute(f"CREATE DATABASE {own.path[1:]} OWNER {own.username}")
    address = postgresql_url.split("@")[1].split("/")[0]
    both = [own.geturl(), f"postgresql://{own.username}:reference@{address}{own.path}"]
    for url in both:
        run_psql(url, "--file", PROGRAMS / "schema.sql")
    return both


def assert_same_observations(urls, observe):
    actual, expected = (list(observe(url)) for url in urls)
    assert expected
    assert actual == expected


@pytest.mark.parametrize(
    "command",
    [
        r"\d",
        r"\dt",
        r"\dt audit.*",
        r"\di",
        r"\ds",
        r"\dv",
        r"\d accounts",
        r"\d entries",
        r"\d balances",
        r"\d tickets",
        r"\d entries_id_seq",
        r"\d accounts_id_seq",
        r"\d entries_large",
        r'\d audit."Event Log"',
        r"\du auditor",
        r"\dp accounts",
        r"\dn audit",
        r"\df",
        r"\dT",
    ],
)
def test_psql_describes_objects(urls, command):
    assert_same_observations(urls, lambda url: run_psql(url, "-c", command).splitlines())


def test_psql_shows_the_database_and_the_distribution(urls):
    assert re.search(r"snapshard \| snapshard \| UTF8", run_psql(urls[0], "-c", r"\l"))
    assert "One row per customer" in run_psql(urls[0], "-c", r"\dt+")
    assert "Options: distribute_by=hash(account_id)" in run_psql(urls[0], "-c", r"\d+ entries")
    assert "SELECT id, balance FROM accounts;" in run_psql(urls[0], "-c", r"\d+ balances")


def test_psql_copies_a_spreadsheet(urls, tmp_path):
    (tmp_path / "in.csv").write_bytes('id,note\r\n1,"a, ""b""\r\nż"\r\n2,\r\n3,""\r\n'.encode())
    script = (
        "CREATE TABLE notes (id int, note text);\n\\copy notes FROM in.csv csv header\n"
        "\\copy (TABLE notes ORDER BY id) TO STDOUT\nDROP TABLE notes;"
    )
    assert_same_observations(
        urls, lambda url: run_psql(url, input=script, cwd=tmp_path).splitlines()
    )


@pytest.mark.parametrize(
    "relation, schema_column",
    [
        ("pg_tables", "schemaname"),
        ("pg_indexes", "schemaname"),
        ("pg_sequences", "schemaname"),
        ("information_schema.tables", "table_schema"),
        ("information_schema.columns", "table_schema"),
        ("information_schema.sequences", "sequence_schema"),
        *(
            (f"information_schema.{name}", "constraint_name !~ 'not_null$' AND constraint_schema")
            for name in (
                "table_constraints",
                "check_constraints",
                "key_column_usage",
                "constraint_column_usage",
                "referential_constraints",
            )
        ),
    ],
)
def test_system_view_matches_postgresql(urls, relation, schema_column):
    """Compares the columns that Snapshard has. PostgreSQL also lists NOT NULL as a constraint."""
    with psycopg.connect(urls[0]) as connection:
        columns = ", ".join(
            column.name for column in connection.execute(f"TABLE {relation}").description
        )
    query = f"SELECT {columns} FROM {relation} WHERE {schema_column} IN ('public', 'audit')"
    assert_same_observations(
        urls, lambda url: sorted(run_psql(url, "-At", "-c", query).splitlines())
    )


def test_information_schema_hides_inaccessible_tables(urls):
    query = "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'"
    assert_same_observations(
        urls, lambda url: run_psql(url, "-c", "SET ROLE auditor", "-c", query).splitlines()
    )


@pytest.mark.parametrize(
    "name", ["psycopg2", "psycopg3", "asyncpg", "sqlalchemy_orm", "sqlalchemy_reflection"]
)
def test_python_driver(urls, name):
    assert_same_observations(urls, getattr(python_clients, f"use_{name}"))


def test_jdbc(urls):
    def run_client(url):
        parts = urllib.parse.urlsplit(url)
        return run_program(
            "java",
            "-Dfile.encoding=UTF-8",
            "-Duser.timezone=Europe/Warsaw",
            "-cp",
            JDBC_DRIVER,
            PROGRAMS / "JdbcClient.java",
            f"jdbc:postgresql://{parts.hostname}:{parts.port}{parts.path}",
            parts.username,
            parts.password,
        ).splitlines()

    assert_same_observations(urls, run_client)


def test_node_postgres(urls):
    run_program("npm", "ci", "--ignore-scripts", "--prefer-offline", "--no-audit", cwd=PROGRAMS)
    assert_same_observations(
        urls, lambda url: run_program("node", PROGRAMS / "node_client.js", url).splitlines()
    )


def test_pgbench_built_in_scripts(urls):
    url = urls[0]
    run_program("pgbench", "--initialize", "--foreign-keys", url)
    for mode in ("simple", "extended", "prepared"):
        for script in ("simple-update", "select-only", "tpcb-like"):
            output = run_program(
                "pgbench",
                "-b",
                script,
                "-M",
                mode,
                "-c",
                3,
                "-t",
                15,
                "--max-tries=10000",
                "--no-vacuum",
                url,
            )
            assert "processed: 45/45" in output
    query = (
        "SELECT count(*), sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts)"
        " FROM pgbench_history"
    )
    assert run_psql(url, "-At", "-c", query) == "270|t\n"
    assert "processed: 10/10" in run_program("pgbench", url)  # With its VACUUM and TRUNCATE.
    run_program("pgbench", "--initialize", "--init-steps=d", url)


def test_sysbench_read_write(urls):
    parts = urllib.parse.urlsplit(urls[0])
    command = [
        "sysbench",
        "oltp_read_write",
        "--db-driver=pgsql",
        f"--pgsql-host={parts.hostname}",
        f"--pgsql-port={parts.port}",
        f"--pgsql-user={parts.username}",
        f"--pgsql-password={parts.password}",
        f"--pgsql-db={parts.path[1:]}",
        "--table-size=10000",
    ]
    run_program(*command, "prepare")
    output = run_program(*command, "--threads=4", "--events=200", "--time=0", "run")
    assert re.search(r"transactions: +200 ", output)
    # Each transaction deletes a row and inserts it again.
    assert run_psql(urls[0], "-At", "-c", "SELECT count(*) FROM sbtest1 WHERE k > 0") == "10000\n"
    run_program(*command, "cleanup")
