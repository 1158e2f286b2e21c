"""The data, the configuration and a backup of each released format must stay readable.

`PYTHONPATH=tests python3 tests/cluster/test_stored_format.py ARCHIVE` writes the archive of the
format of SNAPSHARD_BINARY. Only the released binary may write the archive of a released format.
"""

import contextlib
import itertools
import json
import os
import signal
import sys
import tempfile
import threading
from pathlib import Path

import psycopg
import pytest

from support.cluster import kill_processes, pause_processes, run_cluster, run_snapshard, wait_until
from support.cluster_archive import create_archive, extract_archive, run_archived_cluster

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
ENTRY_SCHEMA = """
    CREATE TABLE entries (position int, batch text, PRIMARY KEY (position, batch));
    CREATE INDEX ON entries (batch);
"""
BATCH_SIZE = 8  # Both groups have some of the rows.
SPILLED_BATCH_SIZE = 5000


def format_insert(batch, row_count=BATCH_SIZE):
    return f"INSERT INTO entries SELECT generate_series(1, {row_count}), '{batch}'"


def flush_stores(cluster):
    """Members write their stores only when their logs are long, so this fills the logs."""
    connection = cluster.connect()
    padding = "x" * 20_000
    while not all(list(Path(node["data_dir"]).glob("store/current/*.sst"))
                  for node in cluster.get_nodes() if node["role"] != "coordinator"):
        connection.execute(f"CREATE TABLE padding (id int, value text DEFAULT '{padding}')")
        connection.execute("INSERT INTO padding SELECT generate_series(1, 4)")
        connection.execute("DROP TABLE padding")


def insert_batches(connection, client_index, committed_batches):
    with contextlib.suppress(psycopg.OperationalError):
        for batch in (f"load-{client_index}-{index}" for index in itertools.count()):
            connection.execute(format_insert(batch))
            committed_batches[batch] = BATCH_SIZE


def kill_under_load(cluster):
    """Kills all nodes with a transaction at each step of a commit. Returns the committed sizes."""
    committed_batches = {}
    pids = {group: [node["pid"] for node in cluster.get_nodes(role=role, group=group)]
            for role, group in [("manager", None), ("data", 0), ("data", 1)]}
    all_pids = [node["pid"] for node in cluster.get_nodes()]
    primaries = [cluster.wait_for_primary(group)["name"] for group in (0, 1)]
    observer = cluster.connect(autocommit=False)
    observer.execute("SELECT 1")  # It needs no manager afterwards.
    sessions = {name: cluster.connect() for name in ("active", "prepared", "decided")}
    for name, session in sessions.items():
        session.execute(f"BEGIN; {format_insert(name, SPILLED_BATCH_SIZE)}")
    decided_id, = sessions["decided"].execute("SELECT txid_current()").fetchone()
    for index in range(4):
        threading.Thread(target=insert_batches,
                         args=(cluster.connect(), index, committed_batches)).start()
    wait_until(lambda: len(committed_batches) >= 50)

    pause_processes(pids[None])
    sessions["decided"].pgconn.send_query(b"COMMIT")
    wait_until(lambda: observer.execute(
        "SELECT FROM snapshard_prepared_transactions "
        f"WHERE xid::text = '{decided_id}' AND age_ms > 300").rowcount == 2)
    pause_processes(pids[1])
    sessions["prepared"].pgconn.send_query(b"COMMIT")
    for pid in pids[None]:
        os.kill(pid, signal.SIGCONT)
    assert sessions["decided"].pgconn.get_result().command_status == b"COMMIT"
    committed_batches["decided"] = SPILLED_BATCH_SIZE
    assert cluster.get_metrics(primaries[0])["snapshard_data_prepared_transactions"] > 0
    kill_processes(all_pids)
    return committed_batches


def write_archive(archive):
    with tempfile.TemporaryDirectory() as name, run_cluster(Path(name), 2, 1, 1) as cluster:
        cluster.run("down")
        config = cluster.config_file.read_text()
        cluster.config_file.write_text(config.replace("store_flush_mb = 0", "store_flush_mb = 1"))
        cluster.run("up")
        cluster.connect().execute(STORED_CHANGES + ENTRY_SCHEMA)
        flush_stores(cluster)
        cluster.connect().execute(LOGGED_CHANGES)
        run_snapshard("backup", "--url", cluster.get_urls()[0], Path(name, "backup"))
        Path(name, "committed.json").write_text(json.dumps(kill_under_load(cluster)))
        create_archive(archive, name, "committed.json")


@pytest.fixture(params=sorted(DATA_DIRECTORY.glob("format-*.tar.xz")), ids=lambda path: path.name)
def archive_directory(request, tmp_path_factory):
    with extract_archive(request.param, tmp_path_factory.mktemp("archive")) as directory:
        yield directory


def check_samples(cluster, postgresql_connection):
    connection = cluster.connect()
    with postgresql_connection.transaction(force_rollback=True):
        postgresql_connection.execute(STORED_CHANGES + LOGGED_CHANGES)
        for database in (connection, postgresql_connection):
            database.execute("INSERT INTO samples (name) VALUES ('new')")
            with pytest.raises(psycopg.errors.UniqueViolation), database.transaction():
                database.execute("INSERT INTO samples (name) VALUES ('stored1')")
            with pytest.raises(psycopg.errors.CheckViolation), database.transaction():
                database.execute("UPDATE samples SET amount = 0")
        for query in QUERIES:
            expected_rows = postgresql_connection.execute(query).fetchall()
            assert connection.execute(query).fetchall() == expected_rows
    finance = cluster.connect(user="finance", password="finance")
    assert finance.execute("SELECT count(*) FROM open_samples").fetchone() == (40,)


def test_a_cluster_that_was_killed_under_load_opens(archive_directory, tmp_path,
                                                    postgresql_connection):
    with run_archived_cluster(archive_directory, tmp_path) as cluster:
        assert '"format_version":5' in (tmp_path / "data/manager-0/node.json").read_text()
        check_samples(cluster, postgresql_connection)

        connection = cluster.connect()
        for batch in ("active", "prepared"):  # They were aborted, and their locks are released.
            connection.execute(format_insert(batch, SPILLED_BATCH_SIZE))
        sizes = dict(connection.execute("SELECT batch, count(*) FROM entries GROUP BY batch"))
        committed_sizes = json.loads((archive_directory / "committed.json").read_text())
        assert committed_sizes.items() <= sizes.items()
        assert set(sizes.values()) == {BATCH_SIZE, SPILLED_BATCH_SIZE}
        cluster.run("verify")


def test_a_backup_is_restored(archive_directory, start_cluster, postgresql_connection):
    cluster = start_cluster(groups=1, coordinators=1)
    run_snapshard("restore", "--url", cluster.get_urls()[0], archive_directory / "backup")
    check_samples(cluster, postgresql_connection)
    cluster.run("verify")


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]).resolve())
