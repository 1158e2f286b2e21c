"""One node's time zone files do not change the results of the cluster."""

import os
import re
import shutil
import subprocess

import pytest

from support.cluster import BINARY, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")

EXPECTED_HOURS = {"Etc/UTC": 0, "Zulu": 0, "Asia/Tokyo": 9, "Japan": 9}


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster(groups=1, coordinators=1, event_loops=1)
    cluster.wait_until_recovered()
    return cluster


@pytest.fixture
def zone_directory(tmp_path):
    return shutil.copytree("/usr/share/zoneinfo", tmp_path / "zoneinfo", symlinks=True)


def start_with_zone_files(cluster, name, zone_directory):
    subprocess.run(
        ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" /usr/share/zoneinfo; "$@"',
         zone_directory, BINARY, "cluster", "start", "--dir", cluster.directory, name], check=True)


def fetch_local_hours(cluster):
    cluster.wait_until_recovered()
    connection = cluster.connect()
    connection.execute("CREATE TABLE t AS SELECT 1; DROP TABLE t")  # Each link carries a message.
    return dict(connection.execute(
        "SELECT zone, extract(hour FROM timestamptz '2030-07-01 00:00Z' AT TIME ZONE zone)::int"
        " FROM unnest(%s::text[]) zone", [list(EXPECTED_HOURS)]).fetchall())


@pytest.mark.parametrize("zone_name", ["Etc/UTC", "Asia/Tokyo"])
def test_the_file_of_another_zone_is_ignored(small_cluster, zone_directory, zone_name):
    shutil.copy(zone_directory / "Europe/Berlin", zone_directory / zone_name)
    source_file = zone_directory / "tzdata.zi"
    source_file.write_text(re.sub(r"# version \S+", "# version 2999a", source_file.read_text()))
    for name in "data-0-2", "coordinator-0":
        small_cluster.run("stop", name)
        start_with_zone_files(small_cluster, name, zone_directory)
        assert fetch_local_hours(small_cluster) == EXPECTED_HOURS


@pytest.mark.parametrize("name", ["data-0-2", "manager-2", "coordinator-0"])
def test_other_rules_of_the_same_release_are_ignored(small_cluster, zone_directory, name):
    wait_until((small_cluster.directory / "data/manager-0/time-zone-version").exists)
    zone_file = zone_directory / "Asia/Tokyo"
    contents = zone_file.read_bytes()
    # Each offset gives another checksum, so some of them exceed that of the installed files.
    for offset_hours in range(1, 7):
        future_rule = b"JST-9JDT-%d,M3.1.0,M10.1.0" % offset_hours
        zone_file.write_bytes(contents.replace(b"JST-9", future_rule))
        small_cluster.run(*(["down"] if offset_hours % 2 == 0 else ["stop", name]))
        start_with_zone_files(small_cluster, name, zone_directory)
        small_cluster.run("up")
        assert fetch_local_hours(small_cluster) == EXPECTED_HOURS
