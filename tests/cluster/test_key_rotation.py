"""Replacing cluster.key while the cluster serves."""

import os
import signal

import pytest

from support.cluster import reserve_cluster, wait_until
from support.wallet import run_transfers

NEW_KEY = "1" * 64


def write_keys(cluster, key, alternate_key=None):
    (cluster.directory / "cluster.key").write_text(key)
    alternate_file = cluster.directory / "cluster.key.alternate"
    alternate_file.unlink(missing_ok=True)
    if alternate_key:
        alternate_file.touch(mode=0o600)
        alternate_file.write_text(alternate_key)


def reload_node(cluster, name):
    reload_count = cluster.read_log(name).count("reloaded the configuration")
    os.kill(cluster.get_node(name)["pid"], signal.SIGHUP)
    wait_until(lambda: cluster.read_log(name).count("reloaded the configuration") > reload_count)


def restart_member(cluster):
    cluster.run("stop", "data-0-2")
    cluster.run("start", "data-0-2")
    cluster.wait_until_recovered()


@pytest.mark.parametrize("has_several_hosts", [False, True])
def test_nodes_in_adjacent_steps_of_a_rotation_connect(tmp_path, has_several_hosts):
    with reserve_cluster(tmp_path) as cluster:
        options = ["--groups", 1, "--event-loops", 1, "--port", cluster.first_port]
        if has_several_hosts:
            cluster.run("init", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", *options)
            options = ["--create"]
        cluster.run("up", *options)
        old_key = (tmp_path / "cluster.key").read_text()
        with run_transfers(cluster) as load:
            for keys in [(old_key, NEW_KEY), (NEW_KEY, old_key), (NEW_KEY,)]:
                write_keys(cluster, *keys)
                restart_member(cluster)  # Its peers still have the keys of the previous step.
                cluster.run("reload")
                load.wait_for_commits()
            restart_member(cluster)
        assert not load.unknown_ids
        cluster.run("verify")
        write_keys(cluster, old_key)
        assert "cluster key" in cluster.run("switchover", "data-0-2", check=False).stderr


def test_removing_a_key_closes_its_links_and_no_step_can_be_skipped(start_cluster):
    cluster = start_cluster(groups=1)
    old_key = (cluster.directory / "cluster.key").read_text()
    write_keys(cluster, NEW_KEY, old_key)
    assert "cluster key has changed" in cluster.run("reload", check=False).stderr
    for keys in [(old_key, NEW_KEY), (NEW_KEY, old_key), (NEW_KEY,)]:
        write_keys(cluster, *keys)
        reload_node(cluster, "coordinator-0")
    wait_until(lambda: "does not hold the same cluster key" in cluster.read_log("coordinator-0"))
