"""Definitions that PostgreSQL would refuse keep their rows through an upgrade, a backup and a dump.

`PYTHONPATH=tests python3 tests/cluster/test_portable_definitions.py` writes the archives.
SNAPSHARD_BINARY must then be the release 67159d07.
"""

import subprocess
import tempfile
from pathlib import Path

import psycopg
import pytest

from support.cluster import run_cluster, run_snapshard
from support.cluster_archive import create_archive, extract_archive, run_archived_cluster

ARCHIVE = Path(__file__).parent / "data/portable-67159d07.tar.xz"
SCHEMA = """
    CREATE DOMAIN source_code AS text COLLATE "C";
    CREATE DOMAIN target_code AS text COLLATE "POSIX";
    CREATE TABLE transfers (
        id int PRIMARY KEY, source source_code, target target_code, created timestamp,
        month varchar(7) NOT NULL UNIQUE GENERATED ALWAYS AS (to_char(created, 'YYYY-MM')) STORED,
        label json GENERATED ALWAYS AS (('"' || created::date || '"')::json) STORED,
        CHECK (source < target));
    CREATE INDEX ON transfers ((source || target));
    INSERT INTO transfers VALUES (1, 'a', 'b', '2024-03-01');
    CREATE VIEW routes AS
        SELECT source || target AS route, (SELECT source FROM transfers WHERE id = 1),
               array_agg(target) FROM transfers GROUP BY id;"""
PATTERN_ARCHIVE = Path(__file__).parent / "data/patterns-67159d07.tar.xz"
PATTERN_SCHEMA = r"""
    CREATE DOMAIN code AS text CHECK (VALUE !~ '\d{2, 4}');
    CREATE TABLE codes (
        source text CHECK (source !~ '\d{2, 4}'), target code,
        label text GENERATED ALWAYS AS (regexp_replace(source, '^*', 'x')) STORED);
    INSERT INTO codes VALUES ('a', 'b');"""


def check_copy(url, is_postgresql=False):
    with psycopg.connect(url) as connection:
        assert connection.execute("SELECT month, label FROM transfers").fetchall() == [
            ("2024-03", "2024-03-01")]
        assert connection.execute("TABLE routes").fetchall()[0][:2] == ("ab", "a")
        insert = "INSERT INTO transfers VALUES (2, 'a', 'b', '2025-04-02') RETURNING month, label"
        if is_postgresql:
            with pytest.raises(psycopg.errors.IntegrityError):
                connection.execute("UPDATE transfers SET created = '2025-04-02'")
        else:
            assert connection.execute(insert).fetchall() == [("2025-04", "2025-04-02")]
        connection.rollback()


def test_released_definitions_keep_their_rows(start_cluster, postgresql_url, tmp_path_factory):
    def start_target():
        return start_cluster(groups=1, coordinators=1).get_urls()[0]

    with psycopg.connect(postgresql_url, autocommit=True) as connection:
        connection.execute("CREATE DATABASE portable")
    reference = psycopg.conninfo.make_conninfo(postgresql_url, dbname="portable")
    with (extract_archive(ARCHIVE, tmp_path_factory.mktemp("archive")) as source,
          run_archived_cluster(source, tmp_path_factory.mktemp("cluster")) as cluster):
        url = cluster.get_urls()[0]
        check_copy(url)
        run_snapshard("backup", "--url", url, source / "new_backup")
        for name in ("backup", "new_backup"):
            target = start_target()
            run_snapshard("restore", "--url", target, source / name)
            check_copy(target)
        dump = subprocess.check_output(["pg_dump", "--no-owner", url])
        for target in (reference, start_target()):
            subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", target], input=dump, check=True)
            check_copy(target, is_postgresql=target == reference)
        for data_options in ([], ["--inserts"], ["--column-inserts", "--rows-per-insert=10"]):
            with psycopg.connect(target, autocommit=True) as connection:
                connection.execute("TRUNCATE transfers")
            dump = subprocess.check_output(["pg_dump", "--data-only", *data_options, url])
            subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", target], input=dump, check=True)
            check_copy(target)


def test_rows_under_refused_patterns_load(start_cluster, postgresql_url, tmp_path_factory):
    with (extract_archive(PATTERN_ARCHIVE, tmp_path_factory.mktemp("archive")) as source,
          run_archived_cluster(source, tmp_path_factory.mktemp("cluster")) as cluster):
        dump = subprocess.check_output(["pg_dump", "--no-owner", cluster.get_urls()[0]])
    for target in (postgresql_url, start_cluster(groups=1, coordinators=1).get_urls()[0]):
        result = subprocess.run(["psql", "-Xq", target], input=dump, capture_output=True)
        with psycopg.connect(target) as connection:
            assert connection.execute("TABLE codes").fetchall() == [("a", "b", "xa")]
        # The two checks fail after the rows have loaded.
        assert result.stderr.count(b"invalid regular expression") == 2, result.stderr


def write_archive(archive, schema, directory):
    with run_cluster(directory, 1, 1, 1) as cluster:
        cluster.connect().execute(schema)
        run_snapshard("backup", "--url", cluster.get_urls()[0], directory / "backup")
        cluster.run("down")
        create_archive(archive, directory)


if __name__ == "__main__":
    for archive_path, schema_text in ((ARCHIVE, SCHEMA), (PATTERN_ARCHIVE, PATTERN_SCHEMA)):
        with tempfile.TemporaryDirectory() as directory_name:
            write_archive(archive_path, schema_text, Path(directory_name))
