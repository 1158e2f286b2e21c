"""PostgreSQL's pg_dump and pg_restore, unmodified."""

import re

import psycopg
import pytest

from client_programs import PROGRAMS, create_reference_database, run_program, run_psql

RELATIONS_QUERY = """
    SELECT oid::regclass::text, relkind = 'S' FROM pg_class WHERE relkind IN ('r', 'v', 'S')
    AND relnamespace IN ('public'::regnamespace, 'audit'::regnamespace)"""


@pytest.fixture(scope="module")
def urls(cluster, postgresql_url):
    """Snapshard and PostgreSQL, after the same statements."""
    script = "".join((PROGRAMS / name).read_text() for name in ("schema.sql", "dump_source.sql"))
    own_url, reference_url = cluster.get_urls()[0], create_reference_database(postgresql_url)
    run_psql(own_url, input=re.sub(r"/\* (DISTRIBUTE .*) \*/", r"\1", script))
    run_psql(reference_url, input="ALTER SCHEMA public OWNER TO snapshard;" + script)
    return own_url, reference_url


def copy_database(source_url, target_url, dump_format, directory):
    path = directory / "dump"
    run_program("pg_dump", f"--format={dump_format}", "--file", path, source_url)
    if dump_format == "plain":
        run_psql(target_url, "--file", path)
    else:
        run_program("pg_restore", "--single-transaction", "--dbname", target_url, path)
        run_program("pg_restore", "--exit-on-error", "--clean", "--dbname", target_url, path)


def dump_schema(url, omitted_pattern="^$"):
    text = re.sub(omitted_pattern, "", run_program("pg_dump", "--schema-only", url))
    return [line for line in text.splitlines() if not re.match(r"\\(un)?restrict ", line)]


def read_contents(url):
    """Returns the header and the rows of each table, view and sequence."""
    contents = {}
    with psycopg.connect(url) as connection:
        for name, is_sequence in connection.execute(RELATIONS_QUERY).fetchall():
            query = f"SELECT {'last_value, is_called' if is_sequence else '*'} FROM {name}"
            with connection.cursor().copy(f"COPY ({query}) TO STDOUT (HEADER)") as copy:
                contents[name] = sorted(map(bytes, copy))
    return contents


@pytest.mark.parametrize("dump_format", ["plain", "custom"])
def test_dump_loads_into_postgresql(urls, dump_format, tmp_path):
    own_url, reference_url = urls
    run_psql(reference_url, "-c", f"CREATE DATABASE snapshard_{dump_format}")
    target_url = f"{reference_url}_{dump_format}"
    copy_database(own_url, target_url, dump_format, tmp_path)
    # Equivalent views may have different texts, so their contents are compared instead.
    omitted_pattern = r"\n SELECT [^;]*;|ALTER TABLE .* SET \(n_distinct=0e[12]\);\n"
    assert dump_schema(target_url, omitted_pattern) == dump_schema(reference_url, omitted_pattern)
    expected_contents = read_contents(reference_url)
    assert len(expected_contents["entries"]) == 301
    assert read_contents(target_url) == expected_contents


@pytest.mark.parametrize("dump_format", ["plain", "custom"])
def test_dump_loads_into_snapshard(urls, start_cluster, dump_format, tmp_path):
    own_url, reference_url = urls
    target_url = start_cluster(groups=2, coordinators=1).get_urls()[0]
    run_psql(target_url, "-c", "CREATE ROLE auditor")
    copy_database(own_url, target_url, dump_format, tmp_path)
    assert dump_schema(target_url) == dump_schema(own_url)
    assert read_contents(target_url) == read_contents(reference_url)
    actual, expected = (
        run_psql(url, "-Atc", "TABLE snapshard_distribution ORDER BY 1, 2").splitlines()
        for url in (target_url, own_url)
    )
    assert {"public|currencies|replication||t", "public|payments|hash|Payer|t"} < set(expected)
    assert actual == expected


def test_dump_without_comments_keeps_distribution(urls, start_cluster):
    own_url, target_url = urls[0], start_cluster(groups=1, coordinators=1).get_urls()[0]
    dump = run_program("pg_dump", "--schema-only", own_url)
    stripped_dump, comment_count = re.subn(r"/\* DISTRIBUTE .*?\*/", "", dump)
    assert comment_count > 1
    run_psql(target_url, input=f"CREATE ROLE auditor;\n{stripped_dump}")
    query = "TABLE snapshard_distribution ORDER BY 1, 2"
    assert run_psql(target_url, "-Atc", query) == run_psql(own_url, "-Atc", query)


def test_distribution_option_moves_existing_rows(connection):
    def set_option(column, comment):
        connection.execute(f"ALTER TABLE moved ALTER {column} SET (n_distinct=0 /* {comment} */)")

    with connection.transaction(force_rollback=True):
        connection.execute("CREATE TABLE moved (id int PRIMARY KEY, owner int)")
        connection.execute("INSERT INTO moved SELECT n, -n FROM generate_series(1, 20) n")
        for column, method in (("owner", "HASH"), ("id", "REPLICATION"), ("id", "HASH")):
            set_option(column, f"DISTRIBUTE BY {method}")
            assert connection.execute(
                "SELECT method FROM snapshard_distribution WHERE table_name = 'moved'"
            ).fetchone() == (method.lower(),)
            assert connection.execute("SELECT count(*) FROM moved").fetchone() == (20,)
            for key in range(1, 21):
                for condition in (f"id = {key}", f"owner = {-key}"):
                    rows = connection.execute(f"SELECT * FROM moved WHERE {condition}").fetchall()
                    assert rows == [(key, -key)]
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            set_option("id", "DISTRIBUTE BY ROUNDROBIN")
