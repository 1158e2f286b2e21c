"""Rolling upgrades to the build of tests/next_release, which supports one more cluster version."""

import json
import shutil

import pytest

from support.cluster import BINARY, reserve_cluster, wait_until
from support.wallet import run_transfers

OLD_VERSION, NEW_VERSION = 6, 7
NEXT_BINARY = BINARY.with_name("snapshard_next_release")
HOSTS = "127.0.0.1,127.0.0.2,127.0.0.3"


def read_stored_versions(cluster):
    return {json.loads(identity_file.read_text())["format_version"]
            for identity_file in cluster.directory.glob("data/*/node.json")}


def get_active_versions(cluster):
    return {node["cluster_version"] for node in cluster.get_nodes()}


def restart_node(cluster, name, binary, removes_data=False):
    cluster.run("stop", name)
    if removes_data:
        shutil.rmtree(cluster.get_node(name)["data_dir"])
    cluster.run("start", name, binary=binary)
    cluster.wait_until_recovered()


def test_a_new_cluster_has_the_new_version(tmp_path):
    with reserve_cluster(tmp_path) as cluster:
        cluster.run("up", "--groups", 1, "--port", cluster.first_port, binary=NEXT_BINARY)
        wait_until(lambda: get_active_versions(cluster) == {NEW_VERSION})
        assert read_stored_versions(cluster) == {NEW_VERSION}


def test_only_the_command_raises_the_version_and_it_needs_every_node(tmp_path):
    with reserve_cluster(tmp_path) as cluster:
        options = ["--groups", 1, "--event-loops", 1, "--port", cluster.first_port]
        cluster.run("init", "--hosts", HOSTS, *options)
        cluster.run("prepare")
        cluster.run("up", binary=NEXT_BINARY)
        cluster.wait_until_recovered()
        with run_transfers(cluster) as load:
            restart_node(cluster, "manager-1", NEXT_BINARY, removes_data=True)
            cluster.run("stop", "data-0-2")
            result = cluster.run("raise-version", binary=NEXT_BINARY, check=False)
            assert "data-0-2 is down" in result.stderr
            cluster.run("start", "data-0-2", binary=NEXT_BINARY)
            cluster.wait_until_recovered()
            assert get_active_versions(cluster) == read_stored_versions(cluster) == {OLD_VERSION}
            assert f"{OLD_VERSION}/{NEW_VERSION}" in cluster.run("status").stdout

            for _ in range(2):
                cluster.run("raise-version", binary=NEXT_BINARY)
                assert read_stored_versions(cluster) == {NEW_VERSION}
            restart_node(cluster, "data-0-1", NEXT_BINARY, removes_data=True)
            assert get_active_versions(cluster) == read_stored_versions(cluster) == {NEW_VERSION}
        assert not load.unknown_ids


@pytest.mark.parametrize("has_several_hosts", [False, True])
def test_two_builds_serve_together_and_can_be_rolled_back_until_the_raise(
    tmp_path, has_several_hosts
):
    with reserve_cluster(tmp_path) as cluster:
        options = ["--groups", 1, "--event-loops", 1, "--port", cluster.first_port]
        if has_several_hosts:
            cluster.run("init", "--hosts", HOSTS, *options)
            options = ["--create"]
        cluster.run("up", *options)
        cluster.wait_until_recovered()
        names = [node["name"] for node in cluster.get_nodes()]
        with run_transfers(cluster) as load:
            for binary in [NEXT_BINARY, BINARY, NEXT_BINARY]:
                for name in names:
                    if binary == NEXT_BINARY:
                        result = cluster.run("raise-version", binary=binary, check=False)
                        assert "older binary" in result.stderr
                    restart_node(cluster, name, binary)
                    load.wait_for_commits()
                assert read_stored_versions(cluster) == {OLD_VERSION}

            cluster.run("raise-version", binary=NEXT_BINARY)
            assert get_active_versions(cluster) == read_stored_versions(cluster) == {NEW_VERSION}
            cluster.run("stop", "data-0-1")
            result = cluster.run("start", "data-0-1", check=False)
            assert f"has format_version {NEW_VERSION}; expected" in result.stderr

            shutil.rmtree(cluster.get_node("data-0-1")["data_dir"])
            cluster.run("start", "data-0-1")
            refusal = f"version {NEW_VERSION} is not supported"
            wait_until(lambda: refusal in cluster.read_log("data-0-1"))
            load.wait_for_commits()
            assert cluster.get_node("data-0-1")["state"] == "recovering"
            restart_node(cluster, "data-0-1", NEXT_BINARY)
        assert not load.unknown_ids
        cluster.run("verify", binary=NEXT_BINARY)
