"""Unmodified clients. Most run against PostgreSQL too, and must observe the same."""

import os
import re
import urllib.parse

import psycopg
import pytest

import python_clients
from client_programs import (
    PROGRAMS,
    assert_same_observations,
    create_reference_database,
    run_node,
    run_program,
    run_psql,
)

JDBC_DRIVER = "/usr/share/java/postgresql.jar"


@pytest.fixture(scope="module")
def urls(cluster, postgresql_url):
    """Snapshard and PostgreSQL, with the same user, database name and schema."""
    both = [cluster.get_urls()[0], create_reference_database(postgresql_url)]
    for url in both:
        run_psql(url, "--file", PROGRAMS / "schema.sql")
    return both


@pytest.fixture
def verifying_urls(cluster, urls, monkeypatch):
    """Snapshard's URL verifies the server and has no password. node-postgres ignores `passfile`."""
    monkeypatch.setenv("PGPASSFILE", str(cluster.directory / "pgpass"))
    return [cluster.run("url", "--passfile").stdout.split()[0], urls[1]]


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
        r"\dd",
        r"\ddp",
        r"\dy",
    ],
)
def test_psql_describes_objects(urls, command):
    assert_same_observations(urls, lambda url: run_psql(url, "-c", command).splitlines())


def test_psql_shows_the_database_and_the_distribution(urls):
    assert re.search(r"snapshard \| snapshard \| UTF8", run_psql(urls[0], "-c", r"\l"))
    assert "One row per customer" in run_psql(urls[0], "-c", r"\dt+")
    assert "public|entries|hash|account_id|f" in run_psql(
        urls[0], "-Atc", "TABLE snapshard_distribution"
    )
    definition = "SELECT accounts.id,\n    accounts.balance\n   FROM accounts;"
    for url in urls:
        assert definition in run_psql(url, "-c", r"\d+ balances")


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
    """PostgreSQL also lists NOT NULL as a constraint, and has updatable views."""
    with psycopg.connect(urls[0]) as connection:
        columns = ", ".join(
            column.name for column in connection.execute(f"TABLE {relation}").description
            if column.name not in ("is_insertable_into", "is_updatable")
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
def test_python_driver(verifying_urls, name):
    assert_same_observations(verifying_urls, getattr(python_clients, f"use_{name}"))


@pytest.mark.parametrize("program", ["JdbcClient.java", "JdbcFeedClient.java"])
def test_jdbc(verifying_urls, program):
    def run_client(url):
        parts = urllib.parse.urlsplit(url)
        return run_program(
            "java",
            "-Dfile.encoding=UTF-8",
            "-Duser.timezone=Europe/Warsaw",
            "-cp",
            JDBC_DRIVER,
            PROGRAMS / program,
            f"jdbc:postgresql://{parts.hostname}:{parts.port}{parts.path}?{parts.query}",
            parts.username,
            *filter(None, [parts.password]),
        ).splitlines()

    assert_same_observations(verifying_urls, run_client)


def test_node_postgres(verifying_urls):
    assert_same_observations(
        verifying_urls, lambda url: run_node("node_client.js", url).splitlines()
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


def test_pgbench_needs_no_retries_at_read_committed(urls):
    url = urls[0]
    run_program("pgbench", "--initialize", "--foreign-keys", url)
    environment = {**os.environ, "PGOPTIONS": r"-c default_transaction_isolation=read\ committed"}
    for mode in ("simple", "extended", "prepared"):
        output = run_program("pgbench", "-n", "-M", mode, "-c", 64, "-t", 4, url, env=environment)
        assert "processed: 256/256" in output
    query = "SELECT sum(delta) = (SELECT sum(bbalance) FROM pgbench_branches) FROM pgbench_history"
    assert run_psql(url, "-At", "-c", query) == "t\n"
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
