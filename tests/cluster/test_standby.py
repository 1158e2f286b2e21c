"""A standby cluster that follows an archive, and its promotion."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.archive import Archive, enable_archive, read_transaction_id, read_transfer_ids
from support.cluster import wait_until
from support.object_store import run_object_store
from support.wallet import run_transfers


@pytest.fixture
def archive(tmp_path):
    (tmp_path / "archive").mkdir()
    return Archive(tmp_path / "archive")


def read_value(connection, query):
    return connection.execute(query).fetchone()[0]


def create_standby(archive, directory):
    archive.wait_until_archived()
    return archive.restore(directory / "standby", "--latest", "--standby")


def wait_until_applied(standby):
    connection = standby.connect()
    now = read_value(connection, "SELECT clock_timestamp()")
    query = "SELECT pg_last_xact_replay_timestamp()"
    wait_until(lambda: (read_value(connection, query) or now) > now)


def check_reports(standby, stop_event):
    """Returns how many different states the reports have shown."""
    states = [set()]
    while not stop_event.wait(0.02):
        transfer_ids = read_transfer_ids(standby)
        assert transfer_ids >= states[-1]
        if transfer_ids != states[-1]:
            states.append(transfer_ids)
    return len(states)


def test_follows_through_crashes_and_is_promoted_without_loss(start_cluster, tmp_path):
    source = start_cluster()
    with run_object_store(tmp_path / "minio") as (_, bucket_url, credentials_file):
        archive = Archive(bucket_url, "--credentials-file", credentials_file)
        enable_archive(source, bucket_url, archive_credentials_file=str(credentials_file))
        with create_standby(archive, tmp_path) as standby, ThreadPoolExecutor() as executor:
            stop_event = threading.Event()
            try:
                with run_transfers(source) as load:
                    wait_until_applied(standby)
                    standby.kill("coordinator-0", "coordinator-1")
                    standby.run("up")
                    reports = executor.submit(check_reports, standby, stop_event)
                    for cluster in source, standby:
                        cluster.kill(cluster.wait_for_primary()["name"],
                                     cluster.wait_for_primary(0)["name"], "coordinator-1")
                        load.wait_for_commits()
                        wait_until_applied(standby)
                        cluster.run("up")
            finally:
                stop_event.set()
            assert reports.result() > 3
            expected_ids = read_transfer_ids(source)
            last_source_id = read_transaction_id(source.connect())
            source_id = read_value(source.connect(), "SHOW cluster_id")
            standby.run("down")
            Archive(bucket_url, *archive.options, "--cluster-id", source_id).wait_until_archived()
            source.destroy()

            standby.run("up")
            connection = standby.connect()
            assert read_value(connection, "SELECT pg_promote()")
            connection.execute("INSERT INTO transfers VALUES (-1)")
            standby.connect(1).execute("INSERT INTO transfers VALUES (-2)")
            assert read_transfer_ids(standby) == expected_ids | {-1, -2}
            assert read_transaction_id(connection) > last_source_id + 2**47


def test_is_read_only_and_follows_ddl_under_a_long_report(start_cluster, archive, tmp_path):
    source = start_cluster()
    enable_archive(source, archive.location)
    writer = source.connect()
    writer.execute("CREATE TABLE items (id serial PRIMARY KEY, code int UNIQUE, note text)")
    load = "INSERT INTO items (code, note) SELECT generate_series(%s::int, %s), repeat('x', 200)"
    writer.execute(load, [1, 1000])
    writer.execute("CREATE TABLE dropped AS SELECT id FROM items")
    with create_standby(archive, tmp_path) as standby:
        reader = standby.connect()
        assert read_value(reader, "SELECT pg_is_in_recovery()")
        assert read_value(reader, "SHOW transaction_read_only") == "on"
        for statement in ["INSERT INTO items (code) VALUES (0)", "DELETE FROM items",
                          "SELECT FROM items FOR UPDATE", "SELECT nextval('items_id_seq')",
                          "TRUNCATE items", "CREATE TABLE other (id int)", "CREATE ROLE other",
                          "SET TRANSACTION READ WRITE; UPDATE items SET code = -code"]:
            with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                reader.execute(statement)
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            with reader.cursor().copy("COPY dropped FROM STDIN") as copy:
                copy.write_row([0])
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="on a standby"):
            reader.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        assert "a standby cannot be resized" in standby.run("remove-group", check=False).stderr

        report = standby.connect(autocommit=False)
        report_query = "SELECT sum(code), (SELECT count(*) FROM dropped) FROM items"
        assert report.execute(report_query).fetchone() == (500_500, 1000)
        with writer.transaction():
            writer.execute(load, [1001, 60_000])
            with writer.transaction(force_rollback=True):
                writer.execute(load, [60_001, 80_000])
            writer.execute("DELETE FROM items WHERE code % 7 = 0")
        for statement in ["UPDATE items SET code = code + 1", "DROP TABLE dropped",
                          "CREATE INDEX CONCURRENTLY ON items (note, code)",
                          "ALTER TABLE items ADD COLUMN amount int DEFAULT 3",
                          "CREATE ROLE analyst LOGIN PASSWORD 'secret'"]:
            writer.execute(statement)
        time.sleep(7)  # The horizons of both clusters pass these commits.
        wait_until_applied(standby)
        assert report.execute(report_query).fetchone() == (500_500, 1000)
        report.close()
        for query in ["SELECT * FROM items ORDER BY id", "SELECT last_value FROM items_id_seq",
                      "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1"]:
            assert reader.execute(query).fetchall() == writer.execute(query).fetchall()

        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            standby.connect(user="analyst", password="secret").execute("SELECT pg_promote()")
        other_reader = standby.connect(1)
        reader.execute("SELECT pg_promote()")
        other_reader.execute("CREATE TABLE other (id int)")
        assert read_value(reader, "SELECT 'other'::regclass::oid > max(indexrelid) FROM pg_index "
                                  "WHERE indrelid = 'items'::regclass")
        assert read_value(reader, "INSERT INTO items (code) VALUES (0) RETURNING id") > 80_000
        assert not read_value(reader, "SELECT pg_is_in_recovery()")
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            reader.execute("SELECT pg_promote()")


def test_reports_a_gap_and_is_promoted_by_force(start_cluster, archive, tmp_path):
    source = start_cluster(groups=1)
    enable_archive(source, archive.location)
    source_directory = archive.location / read_value(source.connect(), "SHOW cluster_id")
    source.connect().execute("CREATE TABLE items AS SELECT 1 AS id")
    with create_standby(archive, tmp_path) as standby:
        wait_until_applied(standby)
        standby.run("down")
        source.connect().execute("DELETE FROM items")
        source.destroy()
        for path in source_directory.glob("manager/log/*"):
            path.unlink()
        standby.run("up")
        wait_until(lambda: "the archive has a gap" in standby.read_log("coordinator-0"))
        metrics = standby.get_metrics("coordinator-0")
        assert metrics["snapshard_standby_lag_seconds"] > 2
        assert metrics["snapshard_standby_failures_total"] > 0
        connection = standby.connect()
        connection.execute("SELECT snapshard_force_promotion()")
        assert read_value(connection, "UPDATE items SET id = id + 1 RETURNING id") == 2
        wait_until(
            lambda: not standby.get_metrics("coordinator-0")["snapshard_standby_lag_seconds"])


def test_libpq_recognizes_a_standby(start_cluster, archive, tmp_path):
    enable_archive(start_cluster(groups=1), archive.location)
    with create_standby(archive, tmp_path) as standby:
        reader = standby.connect(target_session_attrs="standby")
        assert read_value(reader, "SELECT pg_is_in_recovery()")
        assert read_value(reader, "SHOW in_hot_standby") == "on"
        with pytest.raises(psycopg.OperationalError, match="read-only"):
            standby.connect(target_session_attrs="read-write")
        reader.execute("SELECT pg_promote()")
        assert not read_value(reader, "SELECT pg_is_in_recovery()")
        assert reader.info.parameter_status("in_hot_standby") == "off"
        standby.connect(target_session_attrs="read-write").execute("CREATE TABLE items (id int)")


def test_an_old_and_a_new_standby_follow_a_resized_source(start_cluster, archive, tmp_path):
    source = start_cluster(groups=2)
    enable_archive(source, archive.location)
    writer = source.connect()
    archive = Archive(archive.location, "--cluster-id", read_value(writer, "SHOW cluster_id"))
    writer.execute("""
        CREATE TABLE rates (id int PRIMARY KEY, factor int) DISTRIBUTE BY REPLICATION;
        CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, amount int);
        CREATE INDEX ON items (amount); INSERT INTO rates VALUES (1, 1);
        INSERT INTO items SELECT id, id, 1 FROM generate_series(1, 1000) id""")
    query = "SELECT count(*), sum(amount * factor), sum(code) FROM items, rates"
    with create_standby(archive, tmp_path / "old") as standby:
        for command, count in [("remove-group", 1), ("add-group", 2), ("remove-group", 2)]:
            source.run(command, "--count", count)
            writer.execute("""
                UPDATE items SET amount = amount + 1, code = code + 1000;
                UPDATE rates SET factor = factor + 1; DELETE FROM items WHERE id % 7 = amount""")
            wait_until_applied(standby)
            assert standby.connect().execute(query).fetchone() == writer.execute(query).fetchone()
    archive.run("backup")
    with create_standby(archive, tmp_path / "new") as standby:
        writer.execute("UPDATE items SET amount = amount + 1")
        wait_until_applied(standby)
        assert standby.connect().execute(query).fetchone() == writer.execute(query).fetchone()


def test_ignores_the_transient_rows_of_a_published_table(start_cluster, archive, tmp_path):
    source = start_cluster()
    enable_archive(source, archive.location)
    writer = source.connect()
    writer.execute("""
        CREATE TABLE events (name text PRIMARY KEY); CREATE TABLE entries (id int);
        CREATE TABLE rates (id int PRIMARY KEY) DISTRIBUTE BY REPLICATION;
        ALTER TABLE entries REPLICA IDENTITY FULL; CREATE PUBLICATION feed FOR ALL TABLES""")
    with create_standby(archive, tmp_path) as standby:
        for table in ["events", "entries", "rates"]:
            insertion = f"INSERT INTO {table} SELECT generate_series(1, 20)"
            writer.execute(f"{insertion}; DELETE FROM {table}")
            writer.execute(f"{insertion}; DELETE FROM {table}; {insertion}")
        wait_until_applied(standby)
        for table in ["events", "entries", "rates"]:
            assert read_value(standby.connect(), f"SELECT count(*) FROM {table}") == 20
