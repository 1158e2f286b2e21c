"""A restored or promoted cluster repeats no sequence value of its source."""

import shutil

import pytest

from support.archive import Archive, enable_archive, read_transaction_id
from test_standby import create_standby, read_value, wait_until_applied

SCHEMA = """
    CREATE SEQUENCE ascending; CREATE SEQUENCE descending INCREMENT -3; CREATE SEQUENCE unused;
    CREATE SEQUENCE dropped; CREATE SEQUENCE rewound; CREATE SEQUENCE restarted;
    CREATE SEQUENCE small MAXVALUE 101; CREATE SEQUENCE cyclic MAXVALUE 7 CYCLE"""


@pytest.fixture
def archive(tmp_path):
    (tmp_path / "archive").mkdir()
    return Archive(tmp_path / "archive")


@pytest.fixture
def source(start_cluster, archive):
    cluster = start_cluster(groups=1, coordinators=1, event_loops=1)
    cluster.connect().execute(SCHEMA)
    cluster.connect().execute("CREATE DATABASE other")
    cluster.connect(dbname="other").execute("CREATE SEQUENCE ascending")
    enable_archive(cluster, archive.location)
    archive.wait_until_archived()
    return cluster


def draw_values(connection, name, count=1):
    """Returns the absolute value of the last one."""
    return read_value(connection,
                      f"SELECT max(abs(nextval('{name}'))) FROM generate_series(1, {count})")


def test_a_restore_skips_the_values_after_its_target(source, archive, tmp_path):
    connection = source.connect()
    with connection.transaction():
        target_id = read_transaction_id(connection)
        connection.execute("CREATE TABLE mistake (id int)")
    names = ["ascending", "descending", "dropped", "rewound", "restarted"]
    last_values = {name: draw_values(connection, name, 5000) for name in names}
    other_value = draw_values(source.connect(dbname="other"), "ascending", 7000)
    connection.execute("DROP SEQUENCE dropped; ALTER SEQUENCE restarted RESTART")
    connection.execute("SELECT setval('rewound', 1)")
    archive.run("backup")
    last_values["ascending"] = draw_values(connection, "ascending", 5000)
    archive.wait_until_archived()
    source.destroy()
    with archive.restore(tmp_path / "restored", "--before-transaction", target_id) as cluster:
        connection = cluster.connect()
        for name, value in last_values.items():
            # A statement reserves more values than it uses.
            assert value < draw_values(connection, name) < 2 * value, name
        assert draw_values(cluster.connect(dbname="other"), "ascending") > other_value
        assert [draw_values(connection, name) for name in ["small", "cyclic"]] == [11, 1]


def test_values_that_the_archive_lacks_are_skipped(source, archive, tmp_path):
    connection = source.connect()
    draw_values(connection, "ascending", 300_000)
    with create_standby(archive, tmp_path) as standby:
        draw_values(connection, "descending", 10)
        wait_until_applied(standby)
        cluster_id = read_value(connection, "SHOW cluster_id")
        # The managers' log cannot be written from here on.
        log_directory = archive.location / cluster_id / "manager/log"
        standby.run("down")
        log_directory.rename(tmp_path / "log")
        log_directory.touch()
        counts = {"ascending": 2500, "descending": 900, "unused": 900}
        last_values = {name: draw_values(connection, name, count) for name, count in counts.items()}
        source.destroy()
        log_directory.unlink()
        shutil.move(tmp_path / "log", log_directory)

        standby.run("up")
        standby.connect().execute("SELECT snapshard_force_promotion()")
        source_archive = Archive(archive.location, "--cluster-id", cluster_id)
        with source_archive.restore(tmp_path / "restored", "--latest") as restored:
            for cluster in standby, restored:
                for name, value in last_values.items():
                    assert value < draw_values(cluster.connect(), name) < value + 2000, name
