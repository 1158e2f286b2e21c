"""Upgrades from real earlier releases, with an archive, a slot and a standby."""

import pytest

from support.archive import Archive, enable_archive, read_transfer_ids
from support.change_feed import FeedConnection, read_current_lsn
from support.cluster import BINARY, reserve_cluster, run_snapshard, wait_until
from support.releases import get_released_binary
from support.wallet import run_transfers

OLD_VERSION, NEW_VERSION = 5, 6


def get_active_versions(cluster):
    return {node["cluster_version"] for node in cluster.get_nodes()}


def restart_nodes(cluster, binary, load):
    for node in cluster.get_nodes():
        cluster.run("stop", node["name"])
        cluster.run("start", node["name"], binary=binary)
        cluster.wait_until_recovered()
        load.wait_for_commits()


def read_streamed_ids(cluster):
    end_lsn = read_current_lsn(cluster.connect())
    transactions = FeedConnection(cluster.get_urls()[0]).start_stream().read_transactions(end_lsn)
    return [int(change.removeprefix("I transfers N(").removesuffix(")"))
            for transaction in transactions for change in transaction.changes
            if change.startswith("I transfers ")]


@pytest.mark.xdist_group("rolling-upgrade")
def test_no_commit_is_lost_in_an_upgrade_a_rollback_and_the_raise(tmp_path):
    old_binary = get_released_binary("85d957d2")
    (tmp_path / "archive").mkdir()
    with (reserve_cluster(tmp_path / "source") as source,
          reserve_cluster(tmp_path / "standby") as standby):
        source.run("up", "--groups", 2, "--coordinators", 2, "--event-loops", 1,
                   "--port", source.first_port, binary=old_binary)
        enable_archive(source, tmp_path / "archive", binary=old_binary)
        connection = source.connect()
        source_id = connection.execute("SHOW cluster_id").fetchone()[0]
        archive = Archive(tmp_path / "archive", "--cluster-id", source_id)
        connection.execute("CREATE PUBLICATION feed FOR ALL TABLES")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")

        with run_transfers(source, client_count=2) as load:
            archive.wait_until_archived()
            run_snapshard("archive", "restore", archive.location, *archive.options, "--latest",
                          "--standby", "--dir", standby.directory, "--port", standby.first_port,
                          binary=old_binary)
            standby.run("up", binary=old_binary)
            for binary in [BINARY, old_binary, BINARY]:
                for cluster in standby, source:
                    restart_nodes(cluster, binary, load)
                    assert get_active_versions(cluster) == {OLD_VERSION}
            for cluster in standby, source:
                cluster.run("raise-version")
                assert get_active_versions(cluster) == {NEW_VERSION}
                load.wait_for_commits()

        expected_ids = read_transfer_ids(source)
        source.run("verify")
        assert sorted(read_streamed_ids(source)) == sorted(expected_ids)
        wait_until(lambda: read_transfer_ids(standby) == expected_ids)
        archive.wait_until_archived()
        with archive.restore(tmp_path / "restored", "--latest") as restored:
            assert read_transfer_ids(restored) == expected_ids


def test_a_cluster_of_version_4_upgrades_with_a_stop(tmp_path):
    old_binary = get_released_binary("3f5e11b6")
    (tmp_path / "archive").mkdir()
    with reserve_cluster(tmp_path / "source") as source:
        source.run("up", "--groups", 2, "--event-loops", 1, "--port", source.first_port,
                   binary=old_binary)
        enable_archive(source, tmp_path / "archive", binary=old_binary)
        source_id = source.connect().execute("SHOW cluster_id").fetchone()[0]
        archive = Archive(tmp_path / "archive", "--cluster-id", source_id)
        with run_transfers(source, client_count=2) as load:
            load.wait_for_commits()
        archive.wait_until_archived()
        expected_ids = read_transfer_ids(source)
        source.run("down", binary=old_binary)
        with archive.restore(tmp_path / "old-archive", "--latest") as restored:
            assert read_transfer_ids(restored) == expected_ids

        source.run("up")
        assert get_active_versions(source) == {OLD_VERSION}
        assert read_transfer_ids(source) == expected_ids
        source.run("raise-version")
        source.connect().execute("CREATE TABLE later AS SELECT 1 AS id")
        source.run("verify")
        archive.wait_until_archived()
        with archive.restore(tmp_path / "continued-archive", "--latest") as restored:
            assert read_transfer_ids(restored) == expected_ids
            assert restored.connect().execute("TABLE later").fetchall() == [(1,)]
