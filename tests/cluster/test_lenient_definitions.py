"""Definitions that release 0.5.0 accepted, and that are now refused, survive upgrades and restores.

`PYTHONPATH=tests python3 tests/cluster/test_lenient_definitions.py` writes the archive.
SNAPSHARD_BINARY must then be that release.
"""

import subprocess
import tempfile
from pathlib import Path

import psycopg
import pytest

from support.cluster import run_cluster, run_snapshard
from support.cluster_archive import create_archive, extract_archive, run_archived_cluster
from support.postgresql import PROGRAM_DIRECTORY

ARCHIVE = Path(__file__).parent / "data/lenient-85d957d2.tar.xz"
SETUP = """
    CREATE TABLE charges (id int PRIMARY KEY, net int, code text) DISTRIBUTE BY REPLICATION;
    INSERT INTO charges VALUES (1, 5, '2026-05-Mar');
    CREATE TYPE label AS (id int, caption varchar);
    CREATE TYPE currency AS ENUM ('eur');
    CREATE TABLE postings (id int) PARTITION BY LIST (id);
    CREATE TABLE postings_1 PARTITION OF postings FOR VALUES IN (1);
    CREATE FUNCTION ignore_event() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE FUNCTION parse_date(text) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT $1::date';
    CREATE INDEX ON charges (parse_date(code));
    ALTER TABLE charges ADD CHECK (code::date > '2000-01-01')"""
ROUTINE = "CREATE FUNCTION {}() RETURNS {} LANGUAGE plpgsql {} AS $$ {} $$"
# Each definition, and optionally a query with the text of its result.
DEFINITIONS = [
    ("CREATE VIEW dates AS SELECT date '2026-05-Mar'", "TABLE dates", "2026-03-05"),
    ("""CREATE VIEW tied_rows AS SELECT id FROM charges ORDER BY id FETCH FIRST NULL ROWS WITH TIES
     """, "TABLE tied_rows", "1"),
    ("""CREATE VIEW medians AS SELECT (SELECT percentile_disc(fraction) WITHIN GROUP (ORDER BY net)
        FROM (VALUES (0.5)) v(fraction) GROUP BY fraction) FROM charges""", "TABLE medians", "5"),
    ("CREATE TABLE terms (term interval DEFAULT 'P.Y2D')",
     "INSERT INTO terms DEFAULT VALUES RETURNING term", "2 days"),
    ("CREATE SEQUENCE currency", "SELECT nextval('currency') > 0", "t"),
    ("CREATE FUNCTION get_total() RETURNS int LANGUAGE sql AS $$ SELECT '7' $$",
     "SELECT get_total()", "7"),
    (ROUTINE.format("get_label", "label", "", "BEGIN RETURN (1, 'fee'); END"),
     "SELECT get_label()", "(1,fee)"),
    (ROUTINE.format("get_due_date", "date", "", """BEGIN
        ANALYZE charges (missing);
        PERFORM 'a' COLLATE "C" < 'b' COLLATE "POSIX";
        EXECUTE $e$SELECT date '2026-05-Mar'$e$;
        RETURN date '2026-05-Mar' + interval 'P.Y2D'; END"""),
     "SELECT get_due_date()", "2026-03-07"),
    (ROUTINE.format("get_fee", "int", "SET plpgsql.variable_conflict = use_column "
                    "SET plpgsql.extra_errors = other", "BEGIN RETURN 2; END"),
     "SELECT get_fee()", "2"),
    (ROUTINE.format("count_rows", "void", "",
                    "DECLARE charge charges; BEGIN GET DIAGNOSTICS charge = ROW_COUNT; END"),),
    ("CREATE TRIGGER twice AFTER UPDATE OF net, net ON charges EXECUTE FUNCTION ignore_event()",),
    ("""CREATE TRIGGER listed AFTER UPDATE OF net ON charges REFERENCING OLD TABLE AS deleted
        EXECUTE FUNCTION ignore_event()""",),
    ("CREATE INDEX ON charges ((ROW(id, net)))",),
    ('CREATE DOMAIN sorted_number AS int COLLATE "POSIX"',),
    ("ALTER TABLE postings ADD CHECK (id > 0) NO INHERIT",),
]


def write_archive(directory):
    with run_cluster(directory, 1, 1, 1) as cluster:
        connection = cluster.connect()
        for statement in [SETUP, *(definition for definition, *_ in DEFINITIONS)]:
            connection.execute(statement)
        url = cluster.get_urls()[0]
        run_snapshard("backup", "--url", url, directory / "backup")
        subprocess.run([PROGRAM_DIRECTORY / "pg_dump", "--file", directory / "dump.sql", url],
                       check=True)
        cluster.run("down")
        create_archive(ARCHIVE, directory, "dump.sql")


def check_definitions(cluster):
    connection = cluster.connect()
    for _, query, expected_text in (entry for entry in DEFINITIONS if len(entry) == 3):
        assert connection.execute(query).pgresult.get_value(0, 0).decode() == expected_text, query
    assert connection.execute("UPDATE charges SET net = 5").rowcount == 1
    assert connection.execute("""
        SELECT (SELECT count(*) FROM pg_trigger), (SELECT count(*) FROM pg_index), method
        FROM snapshard_distribution WHERE table_name = 'charges'
    """).fetchone() == (2, 3, "replication")
    cluster.run("verify")


def test_upgrade_and_new_backup_keep_definitions(tmp_path_factory, tmp_path, start_cluster):
    with (extract_archive(ARCHIVE, tmp_path_factory.mktemp("archive")) as directory,
          run_archived_cluster(directory, tmp_path) as cluster):
        check_definitions(cluster)
        cluster.run("raise-version")
        check_definitions(cluster)
        target = start_cluster(groups=1, coordinators=1)
        run_snapshard("backup", "--url", cluster.get_urls()[0], directory / "new_backup")
        run_snapshard("restore", "--url", target.get_urls()[0], directory / "new_backup")
        check_definitions(target)


@pytest.mark.parametrize("source", ["backup", "dump.sql"])
def test_released_backup_is_restored(source, tmp_path_factory, start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    url = cluster.get_urls()[0]
    with extract_archive(ARCHIVE, tmp_path_factory.mktemp("archive")) as directory:
        if source == "backup":
            run_snapshard("restore", "--url", url, directory / source)
        else:
            subprocess.run([PROGRAM_DIRECTORY / "psql", "--set=ON_ERROR_STOP=1", "--file",
                            directory / source, url], check=True)
    check_definitions(cluster)


def test_new_definitions_are_refused(connection):
    with connection.transaction(force_rollback=True):
        connection.execute(SETUP)
        for definition, *query_and_result in DEFINITIONS:
            with pytest.raises(psycopg.DatabaseError), connection.transaction():
                for statement in [definition, *query_and_result[:1]]:
                    connection.execute(statement)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        write_archive(Path(directory_name))
