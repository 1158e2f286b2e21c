"""Definitions that 0.1.0 stored, and that this release binds or evaluates differently.

`PYTHONPATH=tests python3 tests/cluster/test_changed_definitions.py` writes ARCHIVE.
SNAPSHARD_BINARY must then be 0.1.0.
"""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from support.cluster import run_cluster, run_snapshard, wait_until
from support.cluster_archive import create_archive, extract_archive, run_archived_cluster

ARCHIVE = Path(__file__).parent / "data/definitions-0.1.0.tar.xz"
PRINTABLE_NAME = "regexp_replace(name, '[^[:print:]]', '', 'g')"
SCHEMA = rf"""
    CREATE TABLE payees (
        id int PRIMARY KEY, name text CHECK (name ~ '\yLtd\y'), paid timestamp, amount real);
    CREATE UNIQUE INDEX by_printable_name ON payees ({PRINTABLE_NAME});
    CREATE INDEX by_instant ON payees ((paid AT TIME ZONE 'MSK'));
    CREATE INDEX by_amount ON payees (amount) WHERE name ~ '^[[:print:]]*$';
    CREATE UNIQUE INDEX by_utc ON payees ((paid AT TIME ZONE 'UTC'), substring(name, 2));
    INSERT INTO payees SELECT n, 'Zoë Ltd ' || n, timestamp '2012-06-01' + n * interval '1 hour', n
    FROM generate_series(1, 200) n;
    CREATE INDEX by_formatted_amount ON payees (to_char(amount * 1e6::real, '999999999.99'));
    CREATE TABLE documents (n bigint, body jsonb, CHECK (body[n] <> '0'));
    CREATE INDEX ON documents ((body[n]));
    INSERT INTO documents VALUES (1, '[5, 6]');
    CREATE VIEW elements AS SELECT body[n] AS selected, body[0::numeric] AS first FROM documents;
    CREATE VIEW ungrouped AS SELECT (SELECT sum((SELECT d.n))), body FROM documents d;
    GRANT SELECT ON ungrouped TO PUBLIC;
    CREATE TABLE "O'Neil" (name text CONSTRAINT no_punctuation CHECK (name !~ '[[:punct:]]'));
    CREATE UNIQUE INDEX by_compact_name ON "O'Neil" (regexp_replace(name, '\s', '', 'g'));
    INSERT INTO "O'Neil" VALUES (E'O\u2019Neil'), ('a b'), (E'a\u2003b');
"""
QUERIES = [
    f"SELECT id FROM payees WHERE {PRINTABLE_NAME} = 'Zoë Ltd 7'",
    "SELECT id FROM payees WHERE paid AT TIME ZONE 'MSK' = '2012-06-01 05:00Z'",
    "SELECT id FROM payees WHERE amount = 3::real AND name ~ '^[[:print:]]*$'",
]
INSERT_DUPLICATE = "INSERT INTO payees VALUES (0, 'Zoë Ltd 7')"


def write_archive():
    with tempfile.TemporaryDirectory() as name, run_cluster(Path(name), 2, 2, 1) as cluster:
        cluster.connect().execute(SCHEMA)
        run_snapshard("backup", "--url", cluster.get_urls()[0], Path(name, "backup"))
        cluster.run("down")
        create_archive(ARCHIVE, name)


@pytest.fixture
def archive_directory(tmp_path_factory):
    with extract_archive(ARCHIVE, tmp_path_factory.mktemp("archive")) as directory:
        yield directory


def list_invalid_indexes(connection):
    return [name for name, in connection.execute(
        "SELECT indexrelid::regclass::text FROM pg_index WHERE NOT indisvalid")]


def check_queries(connection):
    assert [connection.execute(query).fetchall() for query in QUERIES] == [[(7,)], [(9,)], [(3,)]]
    assert connection.execute("TABLE elements").fetchall() == [(6, 5)]
    assert connection.execute('''TABLE "O'Neil"''').rowcount == 3


def test_stale_indexes_are_rebuilt(archive_directory, tmp_path):
    with run_archived_cluster(archive_directory, tmp_path) as cluster:
        connection = cluster.connect()
        assert "by_utc" not in list_invalid_indexes(connection)

        def check_until_rebuilt():
            is_rebuilt = list_invalid_indexes(connection) == ["by_compact_name"]
            check_queries(connection)
            with pytest.raises(psycopg.Error) as error:
                connection.execute(INSERT_DUPLICATE)
            assert error.value.sqlstate in (["23505"] if is_rebuilt else ["23505", "55000"])
            return is_rebuilt

        with ThreadPoolExecutor(1) as pool:
            checker = pool.submit(wait_until, check_until_rebuilt)
            writer = cluster.connect(1)
            while not checker.done():
                writer.execute("UPDATE payees SET amount = amount + 1, paid = paid + '1 day' "
                               "WHERE id > 190")
            checker.result()
        for query, name in zip(QUERIES, ["by_printable_name", "by_instant", "by_amount"]):
            assert name in str(connection.execute(f"EXPLAIN {query}").fetchall())

        # Two of these rows now have one key.
        assert "by_compact_name" in cluster.run("verify", check=False).stdout
        for clause in ("", "ON CONFLICT DO NOTHING"):
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
                connection.execute(f'''INSERT INTO "O'Neil" VALUES ('ab') {clause}''')
        connection.execute('''DELETE FROM "O'Neil" WHERE name = 'a b' ''')
        wait_until(lambda: not list_invalid_indexes(connection))
        cluster.run("verify")


def test_a_restore_loads_every_row(archive_directory, start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    result = run_snapshard("restore", "--url", cluster.get_urls()[0], archive_directory / "backup",
                           check=False)
    assert result.returncode != 0
    assert "all rows were restored, but the 3 statements" in result.stderr
    for statement in ("CREATE VIEW public.ungrouped", "CREATE UNIQUE INDEX by_compact", "GRANT"):
        assert f"omitted {statement}" in result.stderr
    connection = cluster.connect()
    check_queries(connection)
    with pytest.raises(psycopg.errors.CheckViolation):
        connection.execute('''INSERT INTO "O'Neil" VALUES ('a.b')''')
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute(INSERT_DUPLICATE)
    cluster.run("verify")


if __name__ == "__main__":
    write_archive()
