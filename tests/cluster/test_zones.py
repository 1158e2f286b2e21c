"""Zones in the configuration and in the commands that change it. No node is started."""

import json
import tomllib

import pytest

from support.cluster import run_snapshard
from support.ports import reserve_ports

HOSTS = "127.0.0.11@a,127.0.0.12@a,127.0.0.13@b,127.0.0.14@c"


@pytest.fixture
def run_command(tmp_path):
    def run_in_directory(command, *arguments, check=True):
        return run_snapshard("cluster", command, "--dir", tmp_path, *arguments, check=check)

    with reserve_ports(20) as port:
        run_in_directory("init", "--hosts", HOSTS, "--primary-zone", "b", "--port", port)
        yield run_in_directory


def get_risks(run_command):
    return json.loads(run_command("status", "--json").stdout)["zone_risks"]


def test_init_writes_the_zones_and_status_shows_them(run_command, tmp_path):
    config = tomllib.loads((tmp_path / "cluster.toml").read_text())
    assert config["primary_zone"] == "b"
    assert config["zones"] == {"a": ["127.0.0.11", "127.0.0.12"], "b": ["127.0.0.13"],
                               "c": ["127.0.0.14"]}
    zones = [node["zone"] for node in json.loads(run_command("status", "--json").stdout)["nodes"]]
    assert all(sorted(zones[index:index + 3]) == ["a", "b", "c"] for index in (0, 3, 6))
    table = run_command("status").stdout.splitlines()
    assert [line.split()[5] for line in table] == ["ZONE", *zones]
    targets = json.loads(run_command("targets").stdout)
    assert [target["labels"]["zone"] for target in targets] == zones
    assert get_risks(run_command) == []


def test_replace_member_keeps_the_spread_unless_the_risk_is_accepted(run_command):
    result = run_command("replace-member", "manager-0", "--host", "127.0.0.15@c", check=False)
    assert result.returncode == 1
    assert "the loss of zone c would stop group manager: pass --allow-zone-risk" in result.stderr
    assert get_risks(run_command) == []
    run_command("replace-member", "manager-0", "--host", "127.0.0.15@c", "--allow-zone-risk",
                "--old-data-destroyed")
    run_command("replace-member", "data-1-0", "--host", "127.0.0.16@b", "--old-data-destroyed")
    assert get_risks(run_command) == [
        {"zone": "c", "groups": ["manager"], "loses_all_coordinators": False}]
    assert "Warning: the loss of zone c would stop group manager\n" in run_command("status").stdout
    run_command("replace-member", "manager-0", "--host", "127.0.0.16", "--old-data-destroyed")
    assert get_risks(run_command) == []


def test_coordinators_stay_in_two_zones(run_command):
    result = run_command("remove-coordinator", "coordinator-1", check=False)
    assert result.returncode == 1 and "would stop all coordinators" in result.stderr
    result = run_command("add-coordinator", "--host", "127.0.0.15", check=False)
    assert result.returncode == 1 and "expected 127.0.0.15@ZONE" in result.stderr
    run_command("add-coordinator", "--host", "127.0.0.15@d")
    run_command("remove-coordinator", "coordinator-1")
    run_command("remove-coordinator", "coordinator-0", "--allow-zone-risk")
    assert get_risks(run_command) == [{"zone": "d", "groups": [], "loses_all_coordinators": True}]


@pytest.mark.parametrize("arguments, expected_error", [
    (["h1@a,h2@b,h3"], "host h3 has no zone"),
    (["h1@a,h2@b,h3@b"], "expected hosts in at least 3 zones, but they are in 2"),
    (["h1@a,h2@b,h3@"], 'zone "" of host h3 must have 1 to 63'),
    (["h1@a,h2@b,@c"], "invalid host"),
    ([HOSTS, "--manager-hosts", "m1@a,m2@a,m3@b"], "manager hosts in at least 3 zones"),
    ([HOSTS, "--coordinator-hosts", "127.0.0.11@b"], "cannot be in both zones a and b"),
    ([HOSTS, "--primary-zone", "d"], 'the primary zone "d" has none of the hosts'),
    (["h1,h2,h3", "--primary-zone", "a"], 'the primary zone "a" has none of the hosts'),
])
def test_init_refuses_invalid_zones(tmp_path, arguments, expected_error):
    result = run_snapshard("cluster", "init", "--dir", tmp_path, "--hosts", *arguments, check=False)
    assert result.returncode == 1 and expected_error in result.stderr
    assert not list(tmp_path.iterdir())


def test_a_cluster_without_zones_refuses_a_host_with_one(tmp_path):
    run_snapshard("cluster", "init", "--dir", tmp_path, "--hosts", "127.0.0.1")
    result = run_snapshard("cluster", "add-coordinator", "--dir", tmp_path,
                           "--host", "127.0.0.1@a", check=False)
    assert result.returncode == 1 and "has no table [zones]" in result.stderr


@pytest.mark.parametrize("old_text, new_text, expected_error", [
    ('c = ["127.0.0.14"]', "", "key zones lacks 127.0.0.14, the host of manager-"),
    ('c = ["127.0.0.14"]', 'c = "127.0.0.14"', "key zones.c must be an array of host names"),
    ("c = [", "c = [7, ", "key zones.c must be an array of host names"),
    ("c = [", 'c = ["127.0.0.13", ', "cannot be in both zones b and c"),
    ("c = [", '"c d" = [', 'zone "c d" of host 127.0.0.14 must have'),
    ("[zones]", "[[zones]]", "key zones must be a table"),
    ('primary_zone = "b"', 'primary_zone = "d"', 'key primary_zone is "d", which has no host'),
])
def test_invalid_zones_in_the_file_are_refused(run_command, tmp_path, old_text, new_text,
                                               expected_error):
    config_file = tmp_path / "cluster.toml"
    config_file.write_text(config_file.read_text().replace(old_text, new_text))
    result = run_command("targets", check=False)
    assert result.returncode == 1 and expected_error in result.stderr
