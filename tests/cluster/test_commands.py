"""The commands that create, start, stop and inspect a cluster."""

import json
import os
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import psycopg
import pytest

from support.cluster import BINARY, reserve_cluster, run_snapshard, wait_until
from support.wallet import create_accounts, read_totals


def test_status_has_the_documented_form(cluster):
    nodes = cluster.get_nodes()
    states = {}
    for node in nodes:
        states.setdefault((node["role"], node["group"]), []).append(node["state"])
        assert node["address"].startswith("127.0.0.1:")
        assert int(node["address"].split(":")[1]) >= cluster.first_port
        assert os.path.isdir(node["data_dir"])
        with open(f"/proc/{node['pid']}/cmdline") as command_line:
            assert node["name"] in command_line.read().split("\0")
    assert states.pop(("coordinator", None)) == ["up", "up"]
    assert set(states) == {("manager", None), ("data", 0), ("data", 1), ("data", 2)}
    assert all(sorted(group) == ["primary", "standby", "standby"] for group in states.values())
    table = cluster.run("status").stdout.splitlines()
    assert [line.split()[0] for line in table[1:]] == [node["name"] for node in nodes]


def test_each_url_works_with_psql(cluster):
    urls = cluster.get_urls()
    assert len(urls) == 2
    for url in urls:
        assert subprocess.check_output(["psql", "-XAtw", url, "-c", "SELECT 6 * 7"]) == b"42\n"


def test_up_leaves_running_nodes_alone(cluster):
    pids = [node["pid"] for node in cluster.get_nodes()]
    cluster.run("up", "--groups", 3, "--port", cluster.first_port)
    assert [node["pid"] for node in cluster.get_nodes()] == pids


@pytest.mark.parametrize("arguments, expected_error", [
    (["up", "--groups", 4], "the existing one has --groups 3"),
    (["up", "--database", "wallet"], "the existing one has --database snapshard"),
    (["up", "--database", "a/b"], "--database: must have 1 to 63"),
    (["up", "--groups", 0], "--groups"),
    (["up", "--port", 70000], "--port"),
    (["up", "--host", "elsewhere"], "no node on host elsewhere"),
    (["start", "data-9-0"], "has no node data-9-0"),
    (["stop", "primary"], "invalid node name"),
    (["init", "--hosts", "a,b,c"], "exists already"),
    (["init", "--hosts", "a,b"], "at least 3 hosts"),
    (["switchover", "coordinator-0"], "not the member of a group"),
    (["replace-member", "data-0-0", "--host", "127.0.0.1"], "stop it there first"),
    (["remove-coordinator", "data-0-0"], "not a coordinator"),
])
def test_bad_arguments_get_a_clear_error(cluster, arguments, expected_error):
    result = cluster.run(*arguments, check=False)
    assert result.returncode > 0
    assert expected_error in result.stderr


def test_a_second_process_cannot_open_a_data_directory(cluster):
    node = cluster.get_node("data-0-0")
    result = run_snapshard("node", "--config", cluster.config_file, "--name", "data-0-0",
                           check=False)
    assert result.returncode == 1
    assert f"in use by process {node['pid']}" in result.stderr


def test_a_bad_configuration_is_reported_with_its_line(tmp_path):
    assert "cluster.toml" in run_snapshard("cluster", "url", "--dir", tmp_path, check=False).stderr
    (tmp_path / "cluster.toml").write_text("format_version = 1\ncluster = 1\n")
    result = run_snapshard("cluster", "up", "--dir", tmp_path, check=False)
    assert result.returncode == 1
    assert "cluster.toml:2: unknown key cluster" in result.stderr


def test_a_port_in_use_fails_up_and_leaves_nothing_running(tmp_path):
    with reserve_cluster(tmp_path / "cluster") as cluster:
        address = ("127.0.0.1", cluster.first_port + 5)
        for is_created in (False, True):
            with socket.create_server(address):
                result = cluster.run("up", "--port", cluster.first_port, check=False)
                assert result.returncode == 1
                assert f"127.0.0.1:{address[1]}: Address already in use" in result.stderr
            assert cluster.directory.exists() == is_created
            assert not is_created or cluster.get_nodes(pid=None) == cluster.get_nodes()
            cluster.run("up", "--port", cluster.first_port)
            cluster.run("down")


@pytest.mark.parametrize("is_killed", [False, True])
def test_the_whole_cluster_restarts_with_its_data(start_cluster, is_killed):
    cluster = start_cluster()
    expected_totals = create_accounts(cluster.connect())
    for _ in range(2):
        cluster.connect(1).execute("UPDATE accounts SET balance = balance + 1")
        expected_totals = (expected_totals[0], expected_totals[1] + expected_totals[0])
        if is_killed:
            cluster.kill(*(node["name"] for node in cluster.get_nodes()))
        else:
            cluster.run("down")
        assert {(node["state"], node["pid"]) for node in cluster.get_nodes()} == {("down", None)}
        cluster.run("up")
        assert read_totals(cluster.connect()) == expected_totals


def test_status_start_and_stop_handle_paused_and_dead_nodes(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    pid = cluster.get_node("data-0-2")["pid"]
    os.kill(pid, signal.SIGSTOP)
    assert cluster.get_nodes(name="data-0-2", state="down", pid=pid)
    cluster.run("stop", "data-0-2")
    result = cluster.run("stop", "data-0-1", "--timeout", 1, check=False)
    assert result.returncode == 1 and "would stop its group" in result.stderr
    assert cluster.get_node("data-0-1")["state"] != "down"
    cluster.run("stop", "data-0-1", "--force")
    assert cluster.get_nodes(name="data-0-2", state="down", pid=None)
    cluster.run("start", "data-0-1")
    assert cluster.get_node("data-0-1")["state"] == "recovering"
    wait_until(lambda: "data-0-1 waits for data-0-2: after a" in cluster.read_log("data-0-1"))
    cluster.run("up")
    cluster.wait_until_recovered()


def test_clients_cannot_exhaust_a_coordinators_descriptors(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    cluster.run("stop", "coordinator-0")
    subprocess.run(["prlimit", "--nofile=100:200", BINARY, "cluster", "up", "--dir",
                    cluster.directory], check=True)
    expected_totals = create_accounts(cluster.connect())
    with pytest.raises(psycopg.OperationalError):
        for _ in range(200):
            cluster.connect(sslmode="disable")
    assert len(cluster.connections) == 100
    cluster.run("switchover", "data-0-1")
    assert read_totals(cluster.connections[0]) == expected_totals


def test_a_data_directory_of_another_node_cluster_or_format_is_refused(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    cluster.run("stop", "data-0-1")
    identity_file = cluster.directory / "data/data-0-1/node.json"
    identity = json.loads(identity_file.read_text())
    for key, value in [("format_version", 99), ("cluster_id", "0" * 16), ("node", "data-0-2")]:
        identity_file.write_text(json.dumps(identity | {key: value}))
        result = cluster.run("start", "data-0-1", check=False)
        assert f"has {key} {json.dumps(value)}; expected" in result.stderr


def test_empty_directories_do_not_become_a_new_group(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    cluster.run("down")
    for node in cluster.get_nodes(role="data"):
        shutil.rmtree(node["data_dir"])
    result = cluster.run("up", "--timeout", 5, check=False)
    assert result.returncode == 1
    assert not cluster.get_nodes(role="data", state="primary")


def test_founding_members_without_their_logs_do_not_become_a_new_group(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    directories = [Path(node["data_dir"]) for node in cluster.get_nodes(role="data")]
    wait_until(lambda: not any((path / "founding-member").exists() for path in directories))
    cluster.run("down")
    for directory in directories:
        shutil.rmtree(directory / "log")
        shutil.rmtree(directory / "store")
    assert cluster.run("up", "--timeout", 5, check=False).returncode == 1
    wait_until(lambda: "no member has an intact copy" in cluster.read_log("data-0-0"))


def test_one_member_restores_a_group_whose_other_directories_are_lost(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1)
    expected_totals = create_accounts(cluster.connect())
    primary = cluster.wait_for_primary(0)
    cluster.run("down")
    for node in cluster.get_nodes(role="data"):
        if node["name"] != primary["name"]:
            shutil.rmtree(node["data_dir"])
    cluster.run("up")
    assert read_totals(cluster.connect()) == expected_totals


def test_a_cluster_on_separate_hosts_runs_from_its_configuration(tmp_path):
    hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
    with reserve_cluster(tmp_path) as cluster:
        cluster.run("init", "--hosts", ",".join(hosts), "--port", cluster.first_port,
                    "--event-loops", 1)
        for host in hosts[:2]:
            cluster.run("up", "--host", host, "--create")
        processes = [
            subprocess.Popen([BINARY, "node", "--config", cluster.config_file, "--name", name])
            for name in cluster.run("prepare", "--host", hosts[2]).stdout.split()
        ]
        cluster.wait_until_recovered()
        for group in (0, 1):
            addresses = [node["address"] for node in cluster.get_nodes(group=group)]
            assert sorted(address.split(":")[0] for address in addresses) == hosts
        assert create_accounts(cluster.connect(0)) == read_totals(cluster.connect(1))
        for process in processes:
            process.terminate()
        wait_until(lambda: all(process.poll() == 0 for process in processes))


@pytest.mark.parametrize("group_count, is_oversubscribed", [(2, False), (9, True)])
def test_data_nodes_yield_to_coordinators_on_an_oversubscribed_host(
        tmp_path, group_count, is_oversubscribed):
    two_cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    own_nice_value = os.getpriority(os.PRIO_PROCESS, 0)
    with reserve_cluster(tmp_path, group_count, coordinators=1) as cluster:
        subprocess.run(["taskset", "-c", two_cores, BINARY, "cluster", "up", "--dir",
                        cluster.directory, f"--groups={group_count}", "--coordinators=1",
                        f"--port={cluster.first_port}"], check=True, capture_output=True)
        for node in cluster.get_nodes():
            increment = 10 if is_oversubscribed and node["role"] == "data" else 0
            expected_nice_value = min(own_nice_value + increment, 19)
            assert os.getpriority(os.PRIO_PROCESS, node["pid"]) == expected_nice_value
