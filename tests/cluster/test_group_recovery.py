"""`cluster recover-group`, after two members of a group have lost their data."""

import contextlib
import csv
import re
import shutil
import subprocess

import psycopg
import pytest

from support.agent_cluster import run_agent_cluster
from support.archive import Archive, enable_archive, read_transaction_id, read_transfer_ids
from support.cluster import BINARY, Cluster, reserve_cluster, run_cluster, wait_until
from support.wallet import create_accounts

HOST_ARGUMENTS = ["--hosts", "127.0.0.1,127.0.0.1"]
LOST_MEMBERS = ["data-1-0", "data-1-1"]
SURVIVOR = "data-1-2"


@pytest.fixture
def archive(tmp_path):
    (tmp_path / "archive").mkdir()
    return Archive(tmp_path / "archive")


@pytest.fixture
def cluster(archive, tmp_path):
    with reserve_cluster(tmp_path / "source") as cluster:
        cluster.run("init", "--hosts", "127.0.0.1", "--coordinators", 1, "--event-loops", 2,
                    "--port", cluster.first_port)
        enable_archive(cluster, archive.location, is_new_cluster=True)
        create_accounts(cluster.connect())
        archive.wait_until_archived()
        cluster.wait_until_recovered()
        yield cluster


def commit_transfer(cluster, transfer_id):
    """It writes on both groups. Returns its transaction ID."""
    while True:
        with (contextlib.suppress(psycopg.errors.SerializationFailure),
              cluster.connect() as connection, connection.transaction()):
            connection.execute("UPDATE accounts SET balance = balance + id * 2 - 19 WHERE id < 20")
            connection.execute("INSERT INTO transfers VALUES (%s)", [transfer_id])
            return read_transaction_id(connection)


def destroy_members(cluster, names):
    cluster.kill(*names)
    for name in names:
        shutil.rmtree(cluster.directory / "data" / name)


def check_recovery(cluster, archive, expected_ids, tmp_path):
    cluster.run("up")
    commit_transfer(cluster, 99)
    assert read_transfer_ids(cluster) == expected_ids | {99}
    cluster.run("verify")
    archive.wait_until_archived()
    assert "The archive is intact" in archive.run("check").stdout
    with archive.restore(tmp_path / "restored", "--latest") as restored:
        assert read_transfer_ids(restored) == expected_ids | {99}


def test_the_archive_completes_a_survivor_that_lags(cluster, archive, tmp_path):
    assert "is running" in cluster.run("recover-group", SURVIVOR, check=False).stderr
    cluster.run("stop", SURVIVOR)
    commit_transfer(cluster, 1)
    archive.wait_until_archived()
    destroy_members(cluster, LOST_MEMBERS)
    cluster.run("start", SURVIVOR)

    config_text = cluster.config_file.read_text()
    command = [BINARY, "cluster", "recover-group", "--dir", cluster.directory, SURVIVOR,
               *HOST_ARGUMENTS]
    refusal = subprocess.run(command, input="no\n", capture_output=True, text=True, check=False)
    assert refusal.returncode == 1 and "the cluster is unchanged" in refusal.stderr
    assert cluster.config_file.read_text() == config_text and cluster.get_node(SURVIVOR)["pid"]
    output = subprocess.check_output(command, input="yes\n", text=True)
    assert re.search(f"{SURVIVOR} keeps its files, and the archive adds [1-9]", output)
    check_recovery(cluster, archive, {1}, tmp_path)


def test_a_base_backup_replaces_a_group_that_has_lost_all_members(cluster, archive, tmp_path):
    commit_transfer(cluster, 1)
    archive.run("backup")
    commit_transfer(cluster, 2)
    archive.wait_until_archived()
    destroy_members(cluster, [*LOST_MEMBERS, SURVIVOR])
    output = cluster.run("recover-group", SURVIVOR, *HOST_ARGUMENTS, "--yes").stdout
    assert re.search(r"Base backup [1-9]\d* replaces", output)
    check_recovery(cluster, archive, {1, 2}, tmp_path)


def test_a_base_backup_replaces_a_store_with_a_damaged_block(cluster, archive, tmp_path):
    def fill_log():
        connection.execute("INSERT INTO blobs SELECT (SELECT string_agg(md5(id || ' ' || part), '')"
                           " FROM generate_series(1, 30) part) FROM generate_series(1, 500) id")
        return not (directory / "log/000000000001.segment").exists()

    directory = cluster.directory / "data" / SURVIVOR
    cluster.config_file.write_text(
        re.sub(r"(?m)^store_flush_mb.*", "store_flush_mb = 1", cluster.config_file.read_text()))
    cluster.run("stop", SURVIVOR)
    cluster.run("start", SURVIVOR)
    connection = cluster.connect()
    connection.execute("CREATE TABLE blobs (body text)")
    wait_until(fill_log)
    commit_transfer(cluster, 1)
    archive.wait_until_archived()
    cluster.wait_until_recovered()
    cluster.run("stop", SURVIVOR)
    destroy_members(cluster, LOST_MEMBERS)
    path = max(directory.glob("store/current/*.sst"), key=lambda path: path.stat().st_size)
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)
    assert "Base backup" in cluster.run("recover-group", SURVIVOR, *HOST_ARGUMENTS, "--yes").stdout
    check_recovery(cluster, archive, {1}, tmp_path)


def test_it_refuses_a_survivor_that_runs_on_another_machine(tmp_path):
    with run_cluster(tmp_path / "source", coordinators=1) as cluster:
        cluster.kill(*LOST_MEMBERS)
        other = Cluster(tmp_path / "other", cluster.first_port)
        shutil.copytree(cluster.directory, other.directory, ignore=shutil.ignore_patterns("data"))
        text = re.sub(r"(?m)^listen_host.*\n", "", other.config_file.read_text())
        other.config_file.write_text('listen_host = "127.0.0.2"\n' + text)
        result = other.run("recover-group", SURVIVOR, *HOST_ARGUMENTS, "--yes", check=False)
        assert f"{SURVIVOR} is running" in result.stderr


def test_a_resize_copies_the_commits_at_indexes_that_its_source_has_lost(tmp_path):
    def log_aborted_loads(load_count):
        for _ in range(load_count):
            with connection.transaction(force_rollback=True):
                connection.execute("INSERT INTO blobs SELECT id, repeat('x', 1000)"
                                   " FROM generate_series(1, 12000) id")

    def wait_for_batch():
        def read_row_count():
            match = re.search(r"copied (\d+)", cluster.run("resize").stdout)
            return int(match[1]) if match else 0
        row_count = read_row_count()
        wait_until(lambda: read_row_count() > row_count)

    with run_cluster(tmp_path, groups=1, coordinators=1) as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE items (id int PRIMARY KEY, amount int)")
        connection.execute("CREATE TABLE blobs (id int PRIMARY KEY, body text)")
        connection.execute("INSERT INTO items SELECT id, 0 FROM generate_series(1, 100000) id")
        with subprocess.Popen([BINARY, "cluster", "add-group", "--dir", cluster.directory,
                               "--max-rows-per-second", "100"]) as command:
            try:
                wait_for_batch()
            finally:
                command.kill()
        cluster.wait_until_recovered()
        cluster.run("switchover", "data-0-2")  # So it has every commit.
        cluster.run("stop", "data-0-2")
        log_aborted_loads(4)
        for _ in range(2):
            wait_for_batch()
        destroy_members(cluster, ["data-0-0", "data-0-1"])
        cluster.run("recover-group", "data-0-2", *HOST_ARGUMENTS, "--yes")
        cluster.run("up")
        connection.execute("UPDATE items SET amount = 1 WHERE id <= 1000")
        log_aborted_loads(6)
        cluster.run("resize", "--groups", 2, "--max-rows-per-second", 1_000_000)
        assert connection.execute("SELECT count(*), sum(amount) FROM items").fetchone() == (
            100_000, 1000)
        cluster.run("verify")


def test_it_repairs_a_group_that_has_elected_the_lagging_survivor(cluster, archive, tmp_path):
    cluster.run("stop", SURVIVOR)
    commit_transfer(cluster, 1)
    archive.wait_until_archived()
    destroy_members(cluster, LOST_MEMBERS)
    cluster.run("up", "--timeout", 0, check=False)
    wait_until(lambda: any("has lost committed writes" in cluster.read_log(name)
                           for name in [*LOST_MEMBERS, SURVIVOR]))
    for name in LOST_MEMBERS:
        cluster.run("stop", "--force", name, check=False)
        shutil.rmtree(cluster.directory / "data" / name)
    cluster.run("recover-group", SURVIVOR, *HOST_ARGUMENTS, "--yes")
    check_recovery(cluster, archive, {1}, tmp_path)


@pytest.mark.parametrize("group_name", ["data-1", "manager"])
def test_it_names_the_commits_that_no_copy_has(cluster, archive, tmp_path, group_name):
    *lost_members, survivor = [f"{group_name}-{index}" for index in range(3)]
    kept_id = commit_transfer(cluster, 1)
    archive.wait_until_archived()
    cluster.run("stop", survivor)
    [log_directory] = archive.location.glob(f"*/{group_name}/log")
    archived_paths = set(log_directory.iterdir())
    head = log_directory.with_name("head").read_bytes()
    lost_ids = {commit_transfer(cluster, transfer_id) for transfer_id in (2, 3)}
    archive.wait_until_archived()
    destroy_members(cluster, lost_members)
    # As if the group's last uploads had not finished.
    for path in set(log_directory.iterdir()) - archived_paths:
        path.unlink()
    log_directory.with_name("head").write_bytes(head)

    config_text = cluster.config_file.read_text()
    result = cluster.run("recover-group", survivor, *HOST_ARGUMENTS, "--yes", check=False)
    assert result.returncode == 1 and "the cluster is unchanged" in result.stderr, result
    assert cluster.config_file.read_text() == config_text
    with (cluster.directory / "lost-commits.csv").open() as file:
        outcomes = {int(row["transaction_id"]): row["outcome"] for row in csv.DictReader(file)}
    committed_ids = {key for key, outcome in outcomes.items() if outcome == "committed"}
    assert committed_ids <= lost_ids <= outcomes.keys() and kept_id not in outcomes
    # Without the managers' log, a commit is unknown until a group has logged its decision.
    assert committed_ids == lost_ids or group_name == "manager"
    with archive.restore(tmp_path / "restored", "--time",
                         re.search(r"--time (\S+)", result.stdout)[1]) as restored:
        assert read_transfer_ids(restored) == {1}
        assert read_transaction_id(restored.connect()) > max(lost_ids)


def test_agents_start_the_successors_in_a_group_without_buckets(tmp_path):
    hosts = ["127.0.0.21", "127.0.0.22", "127.0.0.23"]
    with run_agent_cluster(tmp_path, hosts, "127.0.0.24") as agents:
        *member_hosts, sql_host = agents.hosts
        sql_host.run("add-group", "--hosts", ",".join(hosts))
        for host in member_hosts:
            wait_until(lambda host=host: len(host.list_members()) == 3)
            host.run("prepare", "--host", host.address, "--first-group", 1)
        sql_host.wait_until_recovered()
        hosts_by_member = {host.list_members()[-1]: host for host in member_hosts}
        lost_hosts = [hosts_by_member[name] for name in LOST_MEMBERS]
        for name, host in zip(LOST_MEMBERS, lost_hosts, strict=True):
            host.agent.kill()
            host.agent.wait()
            host.kill(name)
        survivor_host = hosts_by_member[SURVIVOR]
        output = survivor_host.run("recover-group", SURVIVOR, "--yes", "--hosts",
                                   ",".join(host.address for host in lost_hosts)).stdout
        for name, host in zip(LOST_MEMBERS, lost_hosts, strict=True):
            assert f"If {host.address} still has the data directory of {name}, remove it" in output
            shutil.rmtree(host.directory / "data" / name)
            host.start_agent()
        survivor_host.wait_until_recovered()
