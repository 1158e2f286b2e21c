"""Continuous backup, and restores to a point in time."""

import datetime
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.archive import Archive, enable_archive, read_transaction_id, read_transfer_ids
from support.cluster import BINARY, reserve_cluster, wait_until
from support.object_store import run_object_store
from support.wallet import run_transfers

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


def get_lag(cluster):
    return cluster.get_metrics(cluster.wait_for_primary(0)["name"])["snapshard_archive_lag_seconds"]


@pytest.fixture
def archive(tmp_path):
    (tmp_path / "archive").mkdir()
    return Archive(tmp_path / "archive")


def test_restores_whole_transactions_at_each_target(start_cluster, archive, tmp_path):
    source = start_cluster()
    enable_archive(source, archive.location)
    with run_transfers(source) as load:
        archive.wait_until_archived()
        source.kill(source.wait_for_primary()["name"], source.wait_for_primary(0)["name"])
        load.wait_for_commits()
        source.run("up")
        earlier_ids = set(load.acknowledged_ids)
        time = source.connect().execute("SELECT clock_timestamp()::text").fetchone()[0]
        first_later_id = next(load.transfer_ids)
        archive.run("backup")
    all_ids = read_transfer_ids(source)
    connection = source.connect()
    with connection.transaction():
        deletion_id = read_transaction_id(connection)
        connection.execute("DELETE FROM transfers")
    archive.wait_until_archived()
    transaction_ids = [read_transaction_id(connection)]
    source.destroy()
    assert "The archive is intact" in archive.run("check").stdout

    with archive.restore(tmp_path / "at-time", "--time", time) as cluster:
        assert earlier_ids <= read_transfer_ids(cluster) <= all_ids & set(range(first_later_id))
        transaction_ids.append(read_transaction_id(cluster.connect()))
    with archive.restore(tmp_path / "before", "--before-transaction", deletion_id) as cluster:
        assert read_transfer_ids(cluster) == all_ids
        transaction_ids.append(read_transaction_id(cluster.connect()))
    with archive.restore(tmp_path / "latest", "--latest") as cluster:
        cluster.connect().execute("INSERT INTO transfers VALUES (1), (2), (3)")
        assert read_transfer_ids(cluster) == {1, 2, 3}
        transaction_ids.append(read_transaction_id(cluster.connect()))
    assert [transaction_id >> 48 for transaction_id in transaction_ids] == [0, 1, 2, 3]


def test_backup_command_waits_for_the_first_upload(start_cluster, archive):
    assert "the archive is empty" in archive.get_error("list")
    assert "the archive is empty" in archive.get_error("backup", "--timeout", 0)
    with subprocess.Popen([BINARY, "archive", "backup", archive.location], text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        try:
            assert "Waiting up to 86400 s" in process.stdout.readline()
            enable_archive(start_cluster(), archive.location)
            assert process.wait(timeout=300) == 0
            assert process.stdout.read().startswith("Base backup ")
        finally:
            process.kill()


def test_hosts_restore_one_point_and_then_share_the_archive(start_cluster, archive, tmp_path):
    source = start_cluster()
    enable_archive(source, archive.location)
    with reserve_cluster(tmp_path / "second") as second:
        second.run("init", "--hosts", ",".join(HOSTS), "--port", second.first_port)
        arguments = ["restore", "--dir", second.directory, "--host"]
        with run_transfers(source):
            for host in HOSTS:
                time = archive.wait_until_archived()
                archive.run(*arguments, host, "--latest")
        assert "another source or target" in archive.get_error(*arguments, host, "--time", time)
        assert "needs an empty one" in archive.get_error(*arguments, host, "--latest")
        error = archive.get_error("restore", "--dir", source.directory, "--latest")
        assert "the configuration of a new cluster" in error
        source.destroy()
        enable_archive(second, archive.location)
        second.connect().execute("INSERT INTO transfers VALUES (-1)")
        expected_ids = read_transfer_ids(second)
        second.run("verify")
        cluster_id = second.connect().execute("SHOW cluster_id").fetchone()[0]
        second_archive = Archive(archive.location, "--cluster-id", cluster_id)
        second_archive.wait_until_archived()
    assert cluster_id in archive.get_error("list")
    with second_archive.restore(tmp_path / "third", "--latest") as third:
        assert read_transfer_ids(third) == expected_ids


def test_open_bulk_load_and_later_ddl_are_not_restored(start_cluster, archive, tmp_path):
    source = start_cluster()
    enable_archive(source, archive.location)
    connection = source.connect()
    connection.execute("CREATE TABLE items (id serial PRIMARY KEY, code int UNIQUE)")
    load = "INSERT INTO items (code) SELECT generate_series(%s::int, %s::int)"
    connection.execute(load, [1, 30_000])
    archive.wait_until_archived()
    with connection.transaction():
        connection.execute(load, [30_001, 60_000])
        archive.run("backup")
        times = [archive.wait_until_archived()]
    times.append(archive.wait_until_archived())
    connection.execute("DROP TABLE items")
    archive.wait_until_archived()
    source.destroy()
    for time, row_count in zip(times, [30_000, 60_000], strict=True):
        with archive.restore(tmp_path / str(row_count), "--time", time) as cluster:
            connection = cluster.connect()
            connection.execute(load, [row_count + 1, row_count + 10])
            assert connection.execute("SELECT count(*) FROM items").fetchone()[0] == row_count + 10


def test_gaps_damage_and_targets_outside_the_archive_are_refused(start_cluster, archive, tmp_path):
    source = start_cluster(groups=1)
    enable_archive(source, archive.location)
    with run_transfers(source):
        time_before_gap = archive.wait_until_archived()
        for _ in range(3):
            archive.wait_until_archived()
        log_file = max(archive.location.glob("*/data-0/log/*[0-9]"))
        archive.wait_until_archived()
    # The last head makes the missing entries a gap, and not the end of the log.
    head_file = next(archive.location.glob("*/data-0/head"))
    wait_until(lambda: head_file.stat().st_mtime > log_file.stat().st_mtime)
    source.destroy()

    with reserve_cluster(tmp_path / "refused") as cluster:
        restore = ["restore", "--dir", cluster.directory, "--port", cluster.first_port]
        for target, message in [(("--time", "2001-01-01T00:00:00Z"), "the archive starts at"),
                                (("--time", "2101-01-01 00:00:00+02"), "the archive ends at"),
                                (("--time", "2101-01-01 00:00:00"), "not a time with an offset"),
                                (("--before-transaction", 1 << 40), "the archive ends at")]:
            assert message in archive.get_error(*restore, *target)
        contents = log_file.read_bytes()
        log_file.write_bytes(contents[:-9] + bytes([contents[-9] ^ 1]) + contents[-8:])
        for arguments in [["check"], [*restore, "--latest"]]:
            assert f"{log_file.name} is damaged" in archive.get_error(*arguments)
        assert not list(cluster.directory.glob("data/*/store"))
    log_file.unlink()
    last_index, first_index = map(int, log_file.name.split("-"))
    gap = f"data-0 lacks indexes {first_index} to {last_index}"
    for arguments in [["check"], ["list"], [*restore, "--latest"]]:
        assert gap in archive.get_error(*arguments)
    with archive.restore(tmp_path / "restored", "--time", time_before_gap) as cluster:
        assert read_transfer_ids(cluster)


def test_commits_continue_and_the_lag_rises_without_the_archive(start_cluster, archive, tmp_path):
    source = start_cluster(groups=1)
    enable_archive(source, archive.location)
    with run_transfers(source) as load:
        archive.wait_until_archived()
        archive.location.rename(tmp_path / "unmounted")
        wait_until(lambda: get_lag(source) > 2)
        load.wait_for_commits()
        assert "cannot archive the log" in source.read_log(source.wait_for_primary(0)["name"])
        (tmp_path / "unmounted").rename(archive.location)
        wait_until(lambda: get_lag(source) < 1)
    archive.run("check")


def test_old_copies_of_directories_do_not_continue_the_archive(start_cluster, archive, tmp_path):
    source = start_cluster(groups=1)
    source.connect().execute("CREATE TABLE items (id int PRIMARY KEY)")
    source.run("down")
    shutil.copytree(source.directory / "data", tmp_path / "copy")
    enable_archive(source, archive.location)
    source.connect().execute("INSERT INTO items VALUES (-1)")
    archive.wait_until_archived()
    source.destroy()
    shutil.copytree(tmp_path / "copy", source.directory / "data")
    source.run("up")
    connection = source.connect()
    for index in range(300):
        connection.execute("INSERT INTO items VALUES (%s)", [index])
    wait_until(lambda: get_lag(source) > 3)
    with archive.restore(tmp_path / "restored", "--latest") as cluster:
        assert cluster.connect().execute("SELECT id FROM items").fetchall() == [(-1,)]


def test_s3_archive_survives_a_hung_server_and_expires_backups(start_cluster, tmp_path):
    source = start_cluster(groups=1)
    with run_object_store(tmp_path / "minio") as (server, bucket_url, credentials_file):
        archive = Archive(f"{bucket_url}/some/prefix", "--credentials-file", credentials_file)
        enable_archive(source, archive.location, archive_credentials_file=str(credentials_file),
                       archive_backup_interval_s=2, archive_retention_s=2)
        with run_transfers(source) as load:
            archive.wait_until_archived()
            server.send_signal(signal.SIGSTOP)
            wait_until(lambda: get_lag(source) > 2)
            load.wait_for_commits()
            server.send_signal(signal.SIGCONT)
            chunks = next(tmp_path.glob("minio/objects/bucket/some/prefix/*/data-0/chunks"))
            wait_until(lambda: not (chunks.parent / f"base/{1:020}").exists())
            archive.run("backup")  # Six periodic ones could share the first one's chunks.
            wait_until(lambda: not list(chunks.glob(f"{1:020}-*")))
        expected_ids = read_transfer_ids(source)
        archive.wait_until_archived()
        source.destroy()
        archive.run("check")
        with archive.restore(tmp_path / "restored", "--latest") as cluster:
            assert read_transfer_ids(cluster) == expected_ids

        assert "NoSuchBucket" in Archive(f"{bucket_url}2", *archive.options).get_error("list")
        assert "--credentials-file" in Archive(bucket_url).get_error("list")
        credentials_file.write_text("archiver:wrong")
        assert "SignatureDoesNotMatch" in archive.get_error("list")


def test_old_copies_do_not_damage_the_archive(start_cluster, archive, tmp_path):
    source = start_cluster()
    enable_archive(source, archive.location, archive_interval_ms=500)
    source.connect().execute("CREATE TABLE items (id serial PRIMARY KEY, history int)")
    archive.wait_until_archived()
    source.run("down")
    shutil.copytree(source.directory / "data", tmp_path / "copy")
    insert = "INSERT INTO items (history) SELECT %s FROM generate_series(1, 10)"
    source.run("up")
    source.connect().execute(insert, [1])
    archive.wait_until_archived()
    source.destroy()

    (tmp_path / "copy").rename(source.directory / "data")
    source.run("up")
    connection = source.connect()
    manager_name = source.wait_for_primary()["name"]
    wait_until(lambda: connection.execute(insert, [2])
               and "cannot archive the log" in source.read_log(manager_name))
    source.destroy()
    archive.run("check")
    with archive.restore(tmp_path / "restored", "--latest") as cluster:
        assert cluster.connect().execute("SELECT history FROM items").fetchall() == [(1,)] * 10


def test_restores_before_during_and_after_resizes(start_cluster, archive, tmp_path):
    source = start_cluster()
    enable_archive(source, archive.location)
    points = []
    with run_transfers(source) as load, ThreadPoolExecutor(1) as executor:
        def record_point(group_count):
            transfer_ids = set(load.acknowledged_ids)
            points.append((archive.wait_until_archived().isoformat(), group_count, transfer_ids))

        def wait_for_progress(text):
            wait_until(lambda: re.search(text, source.run("resize").stdout))

        report = source.connect(autocommit=False)
        source.connect().execute("CREATE TABLE filler AS SELECT generate_series(1, 100000) AS id")
        report.execute("SELECT count(*) FROM filler")
        removal = executor.submit(source.run, "remove-group", "--max-rows-per-second", 1000)
        wait_for_progress("copied [1-9]")
        record_point(2)
        with ThreadPoolExecutor(1) as resumer:
            resumer.submit(source.run, "resize", "--groups", 1, "--max-rows-per-second", 1000000)
            wait_for_progress("began before the switch")
            record_point(1)
            report.commit()
        removal.result()
        # A standby is refused at the first switch after its base backup.
        wait_until(lambda: ", 1 groups" in archive.run("list", check=False).stdout)
        source.run("add-group", "--count", 2)  # Group 1 returns with empty disks.
        record_point(3)
    wait_until(lambda: ", 3 groups" in archive.run("list", check=False).stdout)
    output = archive.run("check").stdout
    backup_time = datetime.datetime.fromisoformat(re.search(r": (\S+), .* 3 groups", output)[1])
    time = (backup_time - datetime.timedelta(milliseconds=1)).isoformat()
    with reserve_cluster(tmp_path / "refused") as cluster:
        assert "a resize to 3 groups has switched" in archive.get_error(
            "restore", "--dir", cluster.directory, "--port", cluster.first_port, "--time", time,
            "--standby")
    source.run("down")
    for time, group_count, transfer_ids in points:
        with archive.restore(tmp_path / f"restored-{group_count}", "--time", time) as cluster:
            assert transfer_ids <= read_transfer_ids(cluster)
            assert cluster.connect().execute("SELECT count(*) FROM filler").fetchone() == (100000,)
            assert len(cluster.get_nodes(role="data")) == 3 * group_count
            cluster.run("resize", "--groups", group_count)
