"""A cluster that was written in a released format must stay readable.

`PYTHONPATH=tests python3 tests/cluster/test_stored_format.py ARCHIVE` writes the archive of the
current format. Once a format is released, its archive never changes.
"""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg
import pytest

from support.cluster import reserve_cluster, run_cluster

DATA_DIRECTORY = Path(__file__).parent / "data"
SCHEMA = """
    CREATE TABLE samples (
        id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
        name text NOT NULL UNIQUE,
        amount numeric(12, 2) DEFAULT 1.5 CHECK (amount > 0),
        created timestamptz, day date, duration interval, ratio float8, is_open boolean,
        token uuid, document jsonb, bytes bytea, tags text[]);
    CREATE INDEX ON samples (created DESC);
    CREATE VIEW open_samples AS SELECT name FROM samples WHERE is_open;
    CREATE ROLE finance LOGIN PASSWORD 'finance';
    GRANT SELECT ON open_samples TO finance;
"""
CHANGES = """
    INSERT INTO samples (name, created, day, duration, ratio, is_open, token, document, bytes, tags)
    SELECT '{0}' || n, timestamptz '2026-01-01 00:00Z' + n * interval '1 hour',
           date '2026-01-01' + n, n * interval '1 day', n / 4.0, n % 2 = 0, md5(n::text)::uuid,
           jsonb_build_object('n', n), decode(md5(n::text), 'hex'), ARRAY['é', NULL]
    FROM generate_series(1, 40) n;
    UPDATE samples SET amount = amount + 1 WHERE is_open;
    DELETE FROM samples WHERE name = '{0}7';
"""
STORED_CHANGES = SCHEMA + CHANGES.format("stored")
LOGGED_CHANGES = CHANGES.format("logged") + "ALTER TABLE samples ADD COLUMN note text;"
QUERIES = [
    "SELECT name, amount, created, day, duration, ratio, is_open, token, document, bytes, tags,"
    " note FROM samples ORDER BY name",
    "SELECT amount FROM samples WHERE name = 'stored8'",
    "SELECT name FROM samples WHERE created = '2026-01-01 09:00Z' ORDER BY name",
    "SELECT count(*) FROM samples a JOIN samples b USING (id)",
]


def flush_stores(cluster):
    """Members write their stores only when their logs are long, so this fills the logs."""
    connection = cluster.connect()
    padding = "x" * 20_000
    while not all(list(Path(node["data_dir"]).glob("store/current/*.sst"))
                  for node in cluster.get_nodes() if node["role"] != "coordinator"):
        connection.execute(f"CREATE TABLE padding (id int, value text DEFAULT '{padding}')")
        connection.execute("INSERT INTO padding SELECT generate_series(1, 4)")
        connection.execute("DROP TABLE padding")


def write_archive(archive):
    with tempfile.TemporaryDirectory() as name, run_cluster(Path(name), 2, 1, 1) as cluster:
        cluster.run("down")
        config = cluster.config_file.read_text()
        cluster.config_file.write_text(config.replace("store_flush_mb = 0", "store_flush_mb = 1"))
        cluster.run("up")
        cluster.connect().execute(STORED_CHANGES)
        flush_stores(cluster)
        cluster.connect().execute(LOGGED_CHANGES)
        cluster.run("down")
        subprocess.run(["tar", "-cJf", archive, "-C", name, "--exclude=LOG*", "data"], check=True)


def test_a_cluster_of_format_1_opens(tmp_path, postgresql_connection):
    postgresql_connection.execute(STORED_CHANGES + LOGGED_CHANGES)
    with reserve_cluster(tmp_path) as cluster:
        subprocess.run(["tar", "-xof", DATA_DIRECTORY / "format-1.tar.xz", "-C", tmp_path],
                       check=True)
        cluster.run("init", "--hosts", "127.0.0.1", "--groups", 2, "--coordinators", 1,
                    "--event-loops", 1, "--port", cluster.first_port)
        identity = (tmp_path / "data/manager-0/node.json").read_text()
        cluster_id = re.search('"[0-9a-f]{16}"', identity)[0]
        config = cluster.config_file.read_text()
        cluster.config_file.write_text(re.sub('"[0-9a-f]{16}"', cluster_id, config))
        cluster.run("up")
        assert '"format_version":2' in (tmp_path / "data/manager-0/node.json").read_text()

        connection = cluster.connect()
        for database in (connection, postgresql_connection):
            database.execute("INSERT INTO samples (name) VALUES ('new')")
            with pytest.raises(psycopg.errors.UniqueViolation):
                database.execute("INSERT INTO samples (name) VALUES ('stored1')")
            with pytest.raises(psycopg.errors.CheckViolation):
                database.execute("UPDATE samples SET amount = 0")
        for query in QUERIES:
            expected_rows = postgresql_connection.execute(query).fetchall()
            assert connection.execute(query).fetchall() == expected_rows
        finance = cluster.connect(user="finance", password="finance")
        assert finance.execute("SELECT count(*) FROM open_samples").fetchone() == (40,)


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]).resolve())
