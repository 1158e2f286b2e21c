"""A restored cluster neither issues nor reports the transaction IDs of another one."""

import json
import subprocess
import tarfile
from pathlib import Path

import psycopg
import pytest

from support.cluster import BINARY, run_snapshard


def commit_payments(connection, count):
    statement = "INSERT INTO payments VALUES (txid_current()) RETURNING id"
    return [connection.execute(statement).fetchone()[0] for _ in range(count)]


def fetch_statuses(connection, transaction_ids):
    rows = connection.execute("SELECT txid_status(unnest(%s::bigint[]))", [list(transaction_ids)])
    return {status for (status,) in rows}


@pytest.fixture(scope="module")
def backup_directory(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("backup")
    cluster.connect().execute("CREATE TABLE payments (id bigint PRIMARY KEY)")
    run_snapshard("backup", "--url", cluster.get_urls()[0], directory)
    return directory


def test_a_lost_payment_is_never_reported_as_committed(connection, backup_directory, start_cluster):
    lost_ids = commit_payments(connection, 20)
    restored_ids = []
    for _ in range(2):
        target = start_cluster(groups=1)
        run_snapshard("restore", "--url", target.get_urls()[0], backup_directory)
        new_ids = commit_payments(target.connect(1), 300)
        assert fetch_statuses(target.connect(1), range(1, max(lost_ids) + 1)) == {None}
        assert min(new_ids) > max(lost_ids) + 2**47
        assert set(new_ids).isdisjoint(restored_ids)
        restored_ids = new_ids
    target.kill(*(node["name"] for node in target.get_nodes()))
    target.run("up")
    assert fetch_statuses(target.connect(), [1, *lost_ids]) == {None}
    assert fetch_statuses(target.connect(), restored_ids) == {"committed"}
    target.run("verify")


def test_a_restore_waits_for_a_transaction_with_an_earlier_id(backup_directory, start_cluster):
    target = start_cluster(groups=1)
    connection = target.connect(1)
    connection.execute("BEGIN; SELECT txid_current()")
    with subprocess.Popen([BINARY, "restore", "--url", target.get_urls()[0], backup_directory],
                          stderr=subprocess.PIPE, text=True) as process:
        assert any("waiting for the end of earlier transactions" in line for line in process.stderr)
        connection.execute("COMMIT")
        assert process.wait() == 0, process.stderr.read()


@pytest.mark.parametrize("release", ["f82de28", "45c4b11"])
def test_the_ids_after_a_released_backup_are_skipped(release, start_cluster, tmp_path):
    with tarfile.open(Path(__file__).with_name("data") / f"released-{release}.tar.xz") as archive:
        archive.extractall(tmp_path, [entry for entry in archive if "backup" in entry.name])
    manifest_file = next(tmp_path.rglob("manifest.json"))
    xmax = int(json.loads(manifest_file.read_text())["snapshot"].split(":")[1])
    target = start_cluster(groups=1, coordinators=1)
    # test_released_definitions.py checks which statements the restore omits.
    run_snapshard("restore", "--url", target.get_urls()[0], manifest_file.parent, check=False)
    connection = target.connect()
    assert connection.execute("SELECT txid_current()").fetchone()[0] >= xmax + 2**48
    assert fetch_statuses(connection, [1, xmax, xmax + 2**48 - 1]) == {None}


def test_a_skip_needs_a_superuser_and_enough_remaining_ids(connection):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        connection.execute(f"SELECT snapshard_skip_transaction_ids('{2**63 - 1}')")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute("CREATE ROLE clerk; SET ROLE clerk;"
                           "SELECT snapshard_skip_transaction_ids('1')")
