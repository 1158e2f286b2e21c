"""Views keep their rows through ALTER, an upgrade, a backup, and pg_dump into either server.

`PYTHONPATH=tests python3 tests/cluster/test_stored_views.py RELEASE` writes the archive of a
release. SNAPSHARD_BINARY must then be that release.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg
import pytest

from support.cluster import run_cluster, run_snapshard, wait_until
from support.cluster_archive import create_archive, extract_archive, run_archived_cluster

RELEASES = ["f82de28", "45c4b11", "67159d07"]
SCHEMA = """
    CREATE SCHEMA app;
    CREATE TABLE owners (id int PRIMARY KEY, unused int, name text, born date, seen timestamp);
    CREATE TABLE app.cards (id bigint, label varchar(9), data jsonb);
    CREATE SEQUENCE app.numbers;
    INSERT INTO owners VALUES (1, 0, 'ann', '2020-01-02', '2020-01-03'), (2, 0, 'bob', NULL, NULL);
    INSERT INTO app.cards VALUES (1, 'gold', '[5, 6]'), (3, 'blue', '[7]');"""
TYPE_SCHEMA = """
    CREATE TYPE tier AS ENUM ('low', 'high');
    CREATE DOMAIN positive AS int CHECK (VALUE > 0);"""
ALTERATIONS = """
    ALTER TABLE owners DROP unused; ALTER TABLE owners RENAME name TO title;
    ALTER TABLE owners ADD label text; ALTER TABLE app.cards ADD name text;
    ALTER TABLE app.cards RENAME id TO owner_id; ALTER TABLE app.cards RENAME TO owners;
    ALTER TABLE owners RENAME TO people; ALTER TABLE plain RENAME name TO caption;"""
# Under these, f82de28 loses the meaning of a view.
LATER_ALTERATIONS = "ALTER SEQUENCE app.numbers RENAME TO serials; ALTER SCHEMA app RENAME TO bank;"
TYPE_ALTERATIONS = """
    ALTER TYPE tier RENAME VALUE 'low' TO 'basic'; ALTER TYPE tier RENAME TO level;
    ALTER DOMAIN positive RENAME TO natural_number;"""
# The query of each view, and its rows as text after all alterations.
VIEWS = {
    "plain": ("SELECT id, name FROM owners WHERE name LIKE 'a%'", ["(1,ann)"]),
    "nested": ("SELECT upper(name), * FROM plain", ["(ANN,1,ann)"]),
    "natural_join": ("SELECT id, name, label FROM owners NATURAL FULL JOIN app.cards",
                     ["(1,ann,gold)", "(2,bob,)", "(3,,blue)"]),
    "join_row": ("SELECT to_jsonb(j) ->> 'label' AS a FROM (plain JOIN app.cards USING (id)) j",
                 ["(gold)"]),
    "correlated": ("SELECT (SELECT max(name || label) FROM app.cards) FROM owners",
                   ["(anngold)", "(bobgold)"]),
    "hidden_table": ("WITH people AS (SELECT 7 AS id) SELECT sum(id) FROM "
                     "(SELECT id FROM people UNION ALL SELECT id FROM owners) s", ["(10)"]),
    "output_key": ("SELECT -id AS title FROM owners ORDER BY title LIMIT 1", ["(-2)"]),
    "windows": ("SELECT name, sum(id) OVER (w ROWS 1 PRECEDING) FROM owners "
                "WINDOW w AS (ORDER BY name), unused AS (ORDER BY nullif(born, seen))",
                ["(ann,1)", "(bob,3)"]),
    "rollups": ("SELECT name, count(*) FROM owners GROUP BY ROLLUP (name)",
                ["(,2)", "(ann,1)", "(bob,1)"]),
    "functions": ("SELECT * FROM unnest(ARRAY[4], ARRAY['x']) WITH ORDINALITY u (a, b)",
                  ["(4,x,1)"]),
    "recursion": ("WITH RECURSIVE r (n) AS (VALUES (1) UNION SELECT n + 1 FROM r WHERE n < 2) "
                  "TABLE r", ["(1)", "(2)"]),
    "locking": ("SELECT name FROM owners WHERE id = 1 FOR SHARE OF owners", ["(ann)"]),
    "object_name": ("SELECT 'app.numbers'::regclass::text AS a", ["(bank.serials)"]),
    "system_view": ("SELECT count(*) FROM pg_views WHERE viewname = 'plain'", ["(1)"]),
    "bigint_key": ("SELECT data[id::text] FROM app.cards WHERE id = 1", ["(6)"]),
}
# f82de28 could not create or back up these.
LATER_VIEWS = {
    "labels": ("SELECT 'low'::tier, '{low}'::tier[] AS a, 'low' IN ('low'::tier, 'x'::text) AS b",
               ["(basic,{basic},t)"]),
    "domains": ("SELECT id::positive FROM plain", ["(1)"]),
    "whole_row": ("SELECT to_jsonb(c) ? 'name' AS a FROM app.cards c WHERE id = 1", ["(t)"]),
}
# Nor could 45c4b11 back up these.
GROUPED_VIEWS = {
    "join_alias": ("SELECT j.k, j.name, count(j.label) FROM (owners o (k) LEFT JOIN app.cards "
                   "ON k = id) j GROUP BY j.k", ["(1,ann,1)", "(2,bob,0)"]),
    "natural_table": ("SELECT o.name, count(*) FROM owners o NATURAL JOIN (TABLE app.cards) c "
                      "GROUP BY o.id", ["(ann,1)"]),
}
# A new view cannot have these queries, or gives other rows for them.
RELEASED_VIEWS = {
    "bigint_key": ("SELECT data[id] FROM app.cards WHERE id = 1", ["(6)"]),
    "date_offset": ("SELECT timestamptz '2024-03-04-05:00' = '2024-03-04 05:00Z' AS a", ["(t)"]),
}
EARLY_VIEWS = {
    "widened": ("SELECT nullif(born, seen) FROM owners WHERE id = 1", ['("2020-01-02 00:00:00")']),
    "slice": ("SELECT (ARRAY[id, 5])[1:2][1] FROM owners", ["(1)", "(2)"]),
    "dates": ("SELECT date '4/3-2024' AS a, '4/3-2024'::text::date AS b, "
              "'2024-03-04-05:00'::text::timestamptz = '2024-03-04 05:00Z' AS c",
              ["(2024-04-03,2024-04-03,t)"]),
    "local_time": ("SELECT (timestamptz '2024-03-04 10:00')::time", ["(10:00:00)"]),
}
SLICE_INDEX = """CREATE TABLE pairs (a int, b int); INSERT INTO pairs VALUES (1, 2);
    CREATE UNIQUE INDEX ON pairs (((ARRAY[a, b])[1:b][1]));"""
CYCLE = """CREATE VIEW first AS SELECT 1 AS n; CREATE VIEW second AS SELECT n + 1 AS n FROM first;
    CREATE OR REPLACE VIEW first AS SELECT n FROM second"""


def get_archive_path(release):
    return Path(__file__).parent / f"data/views-{release}.tar.xz"


def select_views(release):
    """release is None for the current version."""
    return (VIEWS | (LATER_VIEWS if release != "f82de28" else {})
            | (GROUPED_VIEWS if release not in RELEASES[:2] else {})
            | (RELEASED_VIEWS if release in RELEASES else {})
            | (EARLY_VIEWS if release in RELEASES[:2] else {}))


def create_views(connection, release):
    connection.execute(SCHEMA + (TYPE_SCHEMA if release != "f82de28" else ""))
    for name, (query, _) in select_views(release).items():
        connection.execute(f"CREATE VIEW {name} AS {query}")
    connection.execute(ALTERATIONS + (SLICE_INDEX if release in RELEASES[:2] else ""))


def finish_alterations(connection, release):
    connection.execute(LATER_ALTERATIONS + (TYPE_ALTERATIONS if release != "f82de28" else ""))


def check_views(connection, views):
    connection.execute("SET TimeZone = 'Asia/Tokyo'")
    for name, (_, expected_rows) in views.items():
        rows = [row for row, in connection.execute(f"SELECT v::text FROM public.{name} v")]
        assert sorted(rows) == expected_rows, name


def check_slice_index(connection, release):
    if release in RELEASES[:2]:
        connection.execute("INSERT INTO pairs VALUES (2, 2)")
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO pairs VALUES (1, 1)")


def check_copies(cluster, release, start_cluster, postgresql_url, backup_directory):
    url = cluster.get_urls()[0]
    restored, loaded = (start_cluster(groups=1, coordinators=1).get_urls()[0] for _ in range(2))
    run_snapshard("backup", "--url", url, backup_directory)
    run_snapshard("restore", "--url", restored, backup_directory)
    database = f"views_{release}".lower().replace("-", "_")
    with psycopg.connect(postgresql_url, autocommit=True) as connection:
        connection.execute(f"CREATE DATABASE {database}")
    reference = psycopg.conninfo.make_conninfo(postgresql_url, dbname=database)
    dump = subprocess.run(["pg_dump", "--no-owner", url], check=True, stdout=subprocess.PIPE).stdout
    for target in (loaded, reference):
        subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", target], input=dump, check=True)
    for target in (url, restored, loaded, reference):
        with psycopg.connect(target, autocommit=True) as connection:
            check_views(connection, select_views(release))


def test_new_views_keep_their_rows(start_cluster, postgresql_url, tmp_path):
    cluster = start_cluster(groups=2, coordinators=1)
    create_views(cluster.connect(), None)
    finish_alterations(cluster.connect(), None)
    check_copies(cluster, None, start_cluster, postgresql_url, tmp_path / "backup")


@pytest.mark.parametrize("release", RELEASES)
def test_upgraded_views_keep_their_rows(release, start_cluster, postgresql_url, tmp_path_factory):
    cluster_directory = tmp_path_factory.mktemp("cluster")
    with (extract_archive(get_archive_path(release), tmp_path_factory.mktemp("archive")) as source,
          run_archived_cluster(source, cluster_directory) as cluster):
        connection = cluster.connect()
        check_views(connection, {name: view for name, view in select_views(release).items()
                                 if name not in ("object_name", "labels")})
        wait_until(lambda: "could not convert a view" in cluster.read_log("coordinator-0"))
        with pytest.raises(psycopg.errors.StatementTooComplex):
            connection.execute("TABLE second")
        connection.execute("ALTER VIEW first RENAME TO base")
        assert "base first" in connection.execute(
            "SELECT pg_get_viewdef('second'::regclass)").fetchone()[0]
        connection.execute("CREATE OR REPLACE VIEW base AS SELECT 5 AS n")
        assert connection.execute("TABLE second").fetchall() == [(6,)]
        check_slice_index(connection, release)
        finish_alterations(connection, release)
        check_copies(cluster, release, start_cluster, postgresql_url, source / "new_backup")


@pytest.mark.parametrize("release", RELEASES)
def test_restored_views_keep_their_rows(release, start_cluster, tmp_path_factory):
    cluster = start_cluster(groups=1, coordinators=1)
    with extract_archive(get_archive_path(release), tmp_path_factory.mktemp("archive")) as source:
        run_snapshard("restore", "--url", cluster.get_urls()[0], source / "backup")
    finish_alterations(cluster.connect(), release)
    check_views(cluster.connect(), select_views(release))
    check_slice_index(cluster.connect(), release)


def test_a_view_looks_up_a_role_by_name(connection, postgresql_connection):
    connection.execute("""CREATE ROLE teller; CREATE VIEW tellers AS
                          SELECT 'teller'::regrole::text AS a, '{teller}'::regrole[]::text AS b""")
    (text,) = connection.execute("SELECT pg_get_viewdef('tellers'::regclass)").fetchone()
    postgresql_connection.execute(f"CREATE ROLE teller; CREATE TEMP VIEW tellers AS {text}")
    connection.execute("DROP ROLE teller")
    with pytest.raises(psycopg.errors.UndefinedObject):
        connection.execute("TABLE tellers")
    connection.execute("CREATE ROLE teller")
    assert connection.execute("TABLE tellers").fetchall() == [("teller", "{teller}")]


def write_archive(release, directory):
    with run_cluster(directory, 1, 1, 1) as cluster:
        create_views(cluster.connect(), release)
        run_snapshard("backup", "--url", cluster.get_urls()[0], directory / "backup")
        cluster.connect().execute(CYCLE)
        cluster.run("down")
        create_archive(get_archive_path(release), directory)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        write_archive(sys.argv[1], Path(directory_name))
