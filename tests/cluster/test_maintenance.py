"""Routine changes to a cluster under load."""

import collections
import subprocess
import urllib.error

import psycopg
import pytest

from support.cluster import BINARY, reserve_cluster, run_snapshard, wait_until
from support.wallet import create_accounts, read_totals, run_transfers


def test_switchover_keeps_every_acknowledged_commit(start_cluster):
    cluster = start_cluster()
    with run_transfers(cluster) as load:
        for name in ["data-0-1", "manager-2", "data-0-2", "data-1-1", "manager-0", "manager-0"]:
            cluster.run("switchover", name)
            assert cluster.get_node(name)["state"] == "primary"
            load.wait_for_commits()
    assert not load.unknown_ids


def test_a_rolling_restart_causes_only_retryable_errors(start_cluster):
    cluster = start_cluster()
    with run_transfers(cluster) as load:
        for node in cluster.get_nodes():
            cluster.run("stop", node["name"])
            load.wait_for_commits()
            cluster.run("start", node["name"])
            cluster.wait_until_recovered()
    assert not load.unknown_ids


def test_a_stopped_primary_has_handed_over(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    name = cluster.wait_for_primary(0)["name"]
    cluster.run("stop", name)
    assert "handed over to member" in cluster.read_log(name)


def test_a_stopping_coordinator_lets_an_open_transaction_commit(start_cluster):
    cluster = start_cluster(groups=1)
    account_count, total = create_accounts(cluster.connect(1))
    idle_connection = cluster.connect(0)
    busy_connection = cluster.connect(0, autocommit=False)
    busy_connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
    with subprocess.Popen([BINARY, "cluster", "stop", "--dir", cluster.directory, "coordinator-0"]):
        with pytest.raises(urllib.error.HTTPError, match="503"):
            wait_until(lambda: not cluster.fetch("coordinator-0", "/ready"))
        busy_connection.commit()
    with pytest.raises(psycopg.OperationalError):
        idle_connection.execute("SELECT 1")
    assert "drain_timeout_ms" not in cluster.read_log("coordinator-0")
    assert read_totals(cluster.connect(1)) == (account_count, total + 1)


def test_rebalance_spreads_the_primaries_over_the_hosts(tmp_path):
    with reserve_cluster(tmp_path) as cluster:
        cluster.run("init", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--event-loops", 1,
                    "--port", cluster.first_port)
        cluster.run("up", "--create")

        def count_primaries_by_host():
            primaries = cluster.get_nodes(state="primary")
            return collections.Counter(node["address"].split(":")[0] for node in primaries)

        with run_transfers(cluster):
            for node in cluster.get_nodes():
                if node["role"] != "coordinator" and node["address"].startswith("127.0.0.2:"):
                    cluster.run("switchover", node["name"])
            assert count_primaries_by_host() == {"127.0.0.2": 3}
            assert len(cluster.run("rebalance").stdout.splitlines()) == 2
            assert list(count_primaries_by_host().values()) == [1, 1, 1]


@pytest.mark.parametrize("name", ["data-0-0", "manager-0"])
def test_a_replacement_member_joins_and_the_old_one_is_refused(start_cluster, name):
    cluster = start_cluster(groups=1, coordinators=1)
    old_directory = cluster.directory / "old"
    with run_transfers(cluster) as load:
        old_config = cluster.config_file.read_text()
        cluster.kill(name)
        cluster.run("replace-member", name, "--host", "127.0.0.2")
        assert "has generation 0; expected 1" in cluster.run("start", name, check=False).stderr
        old_directory.mkdir()
        (cluster.directory / "data" / name).rename(old_directory / name)
        cluster.run("start", name)
        cluster.wait_until_recovered()
        cluster.run("switchover", name)
        load.wait_for_commits()

        old_config_file = cluster.directory / "old.toml"
        old_config_file.write_text(old_config.replace('"data"', '"old"'))
        result = run_snapshard("node", "--config", old_config_file, "--name", name, check=False)
        assert result.returncode == 1 and "generation" in result.stderr


def test_running_nodes_are_accepted_under_a_new_name_of_their_host(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    with run_transfers(cluster) as load:
        config = cluster.config_file.read_text()
        for name in ["data-0-0", "data-0-1", "manager-0", "manager-1"]:
            prefix, header, suffix = config.partition(f"[nodes.{name}]")
            config = prefix + header + suffix.replace("127.0.0.1", "localhost", 1)
        assert config.count("localhost") == 4
        cluster.config_file.write_text(config)
        cluster.run("reload")
        for name in ["data-0-2", "manager-2"]:
            cluster.run("stop", name)
            cluster.run("start", name)
            cluster.wait_until_recovered()
            cluster.run("switchover", name)
            load.wait_for_commits()


def test_coordinators_are_added_and_removed_without_a_restart(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    first_connection = cluster.connect()
    expected_totals = create_accounts(first_connection)
    assert "only coordinator" in cluster.run("remove-coordinator", "coordinator-0",
                                             check=False).stderr
    cluster.run("add-coordinator", "--host", "127.0.0.1")
    cluster.run("start", "coordinator-1")
    pid = cluster.connect(1).info.backend_pid
    assert (pid,) in first_connection.execute("SELECT pid FROM pg_stat_activity").fetchall()

    cluster.run("remove-coordinator", "coordinator-0")
    assert [node["name"] for node in cluster.get_nodes(role="coordinator")] == ["coordinator-1"]
    assert read_totals(cluster.connect()) == expected_totals

    # The successor has a higher generation, and finds the data directory of the removed one.
    cluster.run("add-coordinator", "--host", "127.0.0.1")
    cluster.run("start", "coordinator-0")
    assert read_totals(cluster.connect()) == expected_totals
