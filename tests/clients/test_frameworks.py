"""Unmodified frameworks. Each program connects, migrates twice, reflects the schema and runs
transactions, and must print the same as with PostgreSQL."""

import sys

import psycopg
import pytest

from client_programs import (
    PROGRAMS,
    assert_same_observations,
    create_reference_database,
    run_node,
    run_program,
    run_psql,
)


@pytest.fixture(scope="module")
def reference_url(postgresql_url):
    return create_reference_database(postgresql_url)


@pytest.fixture
def urls(cluster, reference_url):
    """Snapshard and PostgreSQL, both empty."""
    both = [cluster.get_urls()[0], reference_url]
    for url in both:
        run_psql(url, "-c", "DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    return both


@pytest.mark.parametrize("script", ["django_client.py", "alembic_client.py"])
def test_python_framework(urls, script):
    assert_same_observations(
        urls, lambda url: run_program(sys.executable, PROGRAMS / script, url).splitlines()
    )


def test_active_record(urls):
    script = PROGRAMS / "active_record_client.rb"
    assert_same_observations(urls, lambda url: run_program("ruby", script, url).splitlines())


@pytest.mark.parametrize("script", ["sequelize_client.js", "typeorm_client.js"])
def test_node_framework(urls, script):
    assert_same_observations(urls, lambda url: run_node(script, url).splitlines())


def test_interval_style_does_not_change_index_keys(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE TABLE terms (id int, term interval)")
        connection.execute("SET check_function_bodies = off")  # As a restore does.
        connection.execute("CREATE UNIQUE INDEX ON terms ((term::text), ('a' || term))")
        connection.execute("INSERT INTO terms VALUES (1, '1 day')")
        connection.execute("SET IntervalStyle = iso_8601")
        query = "SELECT id FROM terms WHERE term::text = 'P1D' AND 'a' || term = 'aP1D'"
        assert connection.execute(query).fetchall() == [(1,)]
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO terms VALUES (2, '1 day')")
