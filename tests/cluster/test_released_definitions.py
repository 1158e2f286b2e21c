"""The definitions of each release keep their meaning in an upgrade and in a restore.

`PYTHONPATH=tests python3 tests/cluster/test_released_definitions.py NAME` writes the archive NAME.
SNAPSHARD_BINARY must then be the last release in that name.
"""

import sys
import tempfile
from pathlib import Path

import psycopg
import pytest

from support.cluster import run_cluster, run_snapshard, wait_until
from support.cluster_archive import create_archive, extract_archive, run_archived_cluster

ARCHIVE_NAMES = ["f82de28", "45c4b11", "f82de28-45c4b11"]
# The query of each view, and its rows.
VIEWS = {
    "user_count": ("SELECT count(*) FROM pg_user", {(1,)}),
    "view_names": ("SELECT table_name FROM information_schema.views "
                   "WHERE table_name IN ('t', 'user_count')", {("user_count",)}),
    "column_names": ("SELECT column_name FROM information_schema . \"columns\" c "
                     "WHERE table_name = 't'", {("n",), ("note",)}),
    "sequence_names": ("SELECT sequence_name FROM information_schema.sequences", {("ids",)}),
    "equal_keys": ("SELECT n AS p, n AS q, GROUPING(n) FROM t GROUP BY ROLLUP (p, q)",
                   {(1, 1, 0), (1, None, 0), (None, None, 1)}),
    "direct_argument": ("SELECT percentile_disc(n) WITHIN GROUP (ORDER BY note) FROM t "
                        "GROUP BY ROLLUP (n)", {("a",), (None,)}),
    "renamed_field": ("SELECT (x).old_name FROM (SELECT r AS x FROM renamed r) s", {(7,)}),
}
# Only f82de28 could create or back up these, and 45c4b11 could back up no cluster that had them.
OLD_VIEW_NAMES = {"equal_keys", "direct_argument", "renamed_field"}
# The columns of each table, its row, and its unique index.
INDEXES = {
    "by_day": ("a timestamptz", "'2012-06-01 20:30+00'", "(date_trunc('day', a, 'MSK'))"),
    "by_pattern": ("a text", "'Ann\u3000Lee'", "(regexp_replace(a, chr(92) || 's', ''))"),
    "by_escape": ("a text", "'Ann\u3000Lee'", "(a) WHERE a SIMILAR TO '%#s%' ESCAPE '#'"),
    "by_zone": ("a timestamp", "'2012-06-01'", "((a AT TIME ZONE right('x/MSK', 3)))"),
    "by_date": ("a date, b timestamp", "'2020-01-02', '2020-01-01'", "(a) WHERE a > b"),
    "by_interval": ("a interval", "'1 day'", "((a::text))"),
    "by_char": ('a "char"', "'a'", "((a::text), lower(a))"),
}
SLUG = r"slug text GENERATED ALWAYS AS (regexp_replace(name, '\s', '', 'g')) STORED UNIQUE"
SCHEMA = """
    CREATE TABLE t (n int, note text); INSERT INTO t VALUES (1, 'a');
    CREATE TABLE renamed (old_name int); INSERT INTO renamed VALUES (7);
    CREATE TABLE events (source text DEFAULT 'information_schema.tables'::regclass::text);
    CREATE SEQUENCE ids; SELECT setval('ids', 100);"""
# Later releases refuse `\s-` in brackets and a NULL start, and their `\s` also matches U+3000.
OLD_SCHEMA = rf"""
    CREATE TABLE routes (stops int[], first_index int);
    CREATE INDEX by_position ON routes (array_position(stops, 1, first_index));
    CREATE UNIQUE INDEX by_unique_position ON routes (array_position(stops, 1, first_index));
    INSERT INTO routes VALUES (ARRAY[1], NULL), (ARRAY[0, 1], 1);
    CREATE TABLE checked (name text CHECK (name ~ '^[a-z\s-.]+$'));
    INSERT INTO checked VALUES ('ann'), ('bob');
    CREATE TABLE twins (name text, {SLUG}); INSERT INTO twins VALUES (E'a\u3000b'), ('ab');
    CREATE TABLE owners (name text, {SLUG}); INSERT INTO owners VALUES (E'a\u3000b'), ('c');
    CREATE TABLE cards (slug text REFERENCES owners (slug));
    INSERT INTO cards SELECT slug FROM owners;"""


def get_archive_path(name):
    return Path(__file__).parent / f"data/released-{name}.tar.xz"


def select_views(archive_name):
    return {name: view for name, view in VIEWS.items()
            if archive_name != "45c4b11" or name not in OLD_VIEW_NAMES}


def write_archive(name, directory):
    with run_cluster(directory, 1, 1, 1) as cluster:
        connection = cluster.connect()
        connection.execute(SCHEMA + (OLD_SCHEMA if name == "f82de28" else ""))
        for view, (query, _) in select_views(name).items():
            connection.execute(f"CREATE VIEW {view} AS {query}")
        for table, (columns, row, index) in INDEXES.items():
            connection.execute(f"""CREATE TABLE {table} ({columns});
                CREATE UNIQUE INDEX ON {table} {index}; INSERT INTO {table} VALUES ({row})""")
        connection.execute("ALTER TABLE renamed RENAME old_name TO new_name")
        run_snapshard("backup", "--url", cluster.get_urls()[0], directory / "backup")
        if name == "45c4b11":  # Later releases refuse this zone.
            connection.execute("""CREATE TABLE shifts AS SELECT timestamp '2020-01-01' AS a;
                CREATE INDEX ON shifts ((a AT TIME ZONE '5.5'))""")
        cluster.run("down")
        create_archive(get_archive_path(name), directory)


def write_upgraded_archive(name, directory):
    with (extract_archive(get_archive_path("f82de28"), Path(tempfile.mkdtemp())) as source,
          run_archived_cluster(source, directory) as cluster):
        wait_until(lambda: not list_invalid_indexes(cluster.connect()))
        # Stores each view again.
        cluster.connect().execute(f"GRANT SELECT ON {', '.join(VIEWS)} TO PUBLIC")
        cluster.run("down")
        (directory / "backup").mkdir()
        create_archive(get_archive_path(name), directory)


def list_invalid_indexes(connection):
    return {name for name, in connection.execute(
        "SELECT indexrelid::regclass::text FROM pg_index WHERE NOT indisvalid")}


def check_definitions(connection, archive_name):
    for view, (_, expected_rows) in select_views(archive_name).items():
        assert set(connection.execute(f"TABLE {view}")) == expected_rows, view
    assert connection.execute("INSERT INTO events DEFAULT VALUES RETURNING source").fetchone() == (
        "information_schema.tables",)
    for table, (_, row, index) in INDEXES.items():
        insert = f"INSERT INTO {table} VALUES ({row})"
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute(insert)
        assert connection.execute(f"{insert} ON CONFLICT {index} DO NOTHING").rowcount == 0
    assert connection.execute("SELECT last_value FROM ids").fetchone() == (100,)


@pytest.mark.parametrize("name", ARCHIVE_NAMES)
def test_an_upgrade_keeps_definitions(name, tmp_path_factory, tmp_path, start_cluster):
    with (extract_archive(get_archive_path(name), tmp_path_factory.mktemp("archive")) as directory,
          run_archived_cluster(directory, tmp_path) as cluster):
        connection = cluster.connect()
        if name == "45c4b11":
            assert connection.execute("DELETE FROM shifts").rowcount == 1
        else:
            failed_indexes = {"by_position", "by_unique_position"}
            wait_until(lambda: list_invalid_indexes(connection) <= failed_indexes)
            result = run_snapshard("backup", "--url", cluster.get_urls()[0],
                                   directory / "early_backup", check=False)
            assert result.returncode == 1 and "_position" in result.stderr
            assert connection.execute("DELETE FROM routes WHERE first_index IS NULL").rowcount == 1
        wait_until(lambda: not list_invalid_indexes(connection))
        check_definitions(connection, name)
        cluster.run("verify")
        target = start_cluster(groups=1, coordinators=1)
        run_snapshard("backup", "--url", cluster.get_urls()[0], directory / "new_backup")
        run_snapshard("restore", "--url", target.get_urls()[0], directory / "new_backup")
        check_definitions(target.connect(), name)
        for table in () if name == "45c4b11" else ("twins", "owners", "cards"):
            query = f"TABLE {table}"
            assert set(target.connect().execute(query)) == set(connection.execute(query))


@pytest.mark.parametrize("name", ARCHIVE_NAMES[:2])
def test_a_released_backup_is_restored(name, tmp_path_factory, start_cluster):
    cluster = start_cluster(groups=2, coordinators=1)
    with extract_archive(get_archive_path(name), tmp_path_factory.mktemp("archive")) as directory:
        result = run_snapshard("restore", "--url", cluster.get_urls()[0], directory / "backup",
                               check=name == "45c4b11")
    connection = cluster.connect()
    check_definitions(connection, name)
    if name == "45c4b11":
        return
    assert result.returncode == 1
    assert "all rows were restored, but the 4 statements" in result.stderr
    for definition in ("by_position", "by_unique_position", "twins_slug_key", "cards_slug_fkey"):
        assert definition in result.stderr
    for table in ("routes", "checked", "twins", "owners", "cards"):
        assert connection.execute(f"TABLE {table}").rowcount == 2
    assert set(connection.execute("SELECT conname FROM pg_constraint WHERE NOT convalidated")) == {
        ("checked_name_check",), ("cards_slug_fkey",)}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        write = write_upgraded_archive if "-" in sys.argv[1] else write_archive
        write(sys.argv[1], Path(directory_name))
