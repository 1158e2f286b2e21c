"""No command replaces one of only two voters without a confirmation."""

import shutil
import tomllib

from support.agent_cluster import run_agent_cluster
from support.cluster import Cluster, reserve_cluster, wait_until
from support.releases import get_released_binary


def assert_is_refused(cluster, arguments, expected_reason):
    config_text = cluster.config_file.read_text()
    result = cluster.run(*arguments, "--host", "127.0.0.2", "--timeout", 0, check=False)
    assert result.returncode == 1
    assert expected_reason in result.stderr
    assert "recover-group" in result.stderr and "--old-data-destroyed" in result.stderr
    assert cluster.config_file.read_text() == config_text


def replace_from_other_directory(cluster, directory, name):
    """Runs replace-member on a copy of the configuration, which no running node reads."""
    directory.mkdir()
    for file_name in ["cluster.toml", "cluster.key"]:
        shutil.copy(cluster.directory / file_name, directory)
    # It fails to reload the nodes that run on loopback, after it has saved the change.
    result = Cluster(directory, cluster.first_port).run("replace-member", name, "--host",
                                                        "127.0.0.2", check=False)
    nodes = tomllib.loads((directory / "cluster.toml").read_text())["nodes"]
    assert nodes[name].get("generation") == 1, result.stderr


def test_one_of_two_voters_is_replaced_only_after_a_confirmation(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    cluster.run("down")
    cluster.config_file.write_text("voter_removal_delay_s = 1\n" + cluster.config_file.read_text())
    cluster.run("up")
    cluster.connect().execute("CREATE TABLE entries AS SELECT 1 AS id")
    cluster.wait_until_recovered()
    cluster.kill("data-0-2")
    wait_until(lambda: all(cluster.get_metrics(name)["snapshard_replication_voters"] == 2
                           for name in ["data-0-0", "data-0-1"]))
    cluster.run("down")
    arguments = ["replace-member", "data-0-0"]
    assert_is_refused(cluster, arguments, "data-0-0 may be one of only two voters")
    assert_is_refused(cluster, ["replace-host", "127.0.0.1"], "may be one of only two voters")
    # Its log lacks its removal.
    cluster.run("start", "data-0-2")
    assert_is_refused(cluster, arguments, "one of only two voters")
    cluster.run("start", "data-0-1")
    assert_is_refused(cluster, arguments, "data-0-0 is one of only two voters, because data-0-2")

    shutil.rmtree(cluster.directory / "data/data-0-0")
    cluster.run(*arguments, "--host", "127.0.0.2", "--old-data-destroyed")
    cluster.run("up")
    assert cluster.connect().execute("SELECT id FROM entries").fetchall() == [(1,)]


def test_the_peers_refuse_a_replaced_member_before_they_get_the_configuration(start_cluster,
                                                                              tmp_path):
    """Otherwise it could return, and become one of two voters before its successor starts."""
    cluster = start_cluster(groups=1, coordinators=1)
    cluster.wait_until_recovered()
    cluster.kill("manager-0")
    replace_from_other_directory(cluster, tmp_path / "copy", "manager-0")
    cluster.kill("manager-1", "manager-2")
    for name in ["manager-1", "manager-2", "manager-0"]:
        cluster.run("start", name, check=name != "manager-0")
    wait_until(lambda: "has been replaced by generation 1" in cluster.read_log("manager-0"))
    wait_until(lambda: cluster.get_node("manager-0")["pid"] is None)


def test_no_peer_is_needed_below_cluster_version_6(tmp_path):
    with reserve_cluster(tmp_path) as cluster:
        cluster.run("up", "--groups", 1, "--coordinators", 1, "--event-loops", 1,
                    "--port", cluster.first_port, binary=get_released_binary("85d957d2"))
        # The version is known from a peer, then from a manager, and then from a data directory.
        for names in [["data-0-0", "data-0-1"], ["data-0-2"]]:
            cluster.kill(*names)
            replace_from_other_directory(cluster, tmp_path / names[0], names[0])
        cluster.kill("manager-0", "manager-1", "manager-2")
        cluster.run("replace-member", "manager-0", "--host", "127.0.0.2")


def test_declare_lost_keeps_one_of_two_voters(tmp_path):
    with run_agent_cluster(tmp_path, ["127.0.0.21", "127.0.0.22", "127.0.0.23"], "127.0.0.24",
                           voter_removal_delay_s=1, replacement_delay_s=0) as agents:
        non_voter_host, lost_host, voter_host, sql_host = agents.hosts
        spare_host = agents.add_host("127.0.0.25", 2)
        for host in lost_host, non_voter_host:
            host.agent.kill()
            host.agent.wait()
        sql_host.kill("data-0-2")
        wait_until(lambda: voter_host.get_metrics("data-0-1")["snapshard_replication_voters"] == 2)
        sql_host.kill("data-0-0")
        non_voter_host.start_agent()

        def is_refusal_reported():
            result = sql_host.run("declare-lost", lost_host.address, "--timeout", 1, check=False)
            assert "data-0-0" not in spare_host.list_members()
            return "data-0-0 waits, because it is one of only two voters" in result.stderr
        wait_until(is_refusal_reported)
