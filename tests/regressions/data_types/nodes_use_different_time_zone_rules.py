"""After a tzdata update on one host, a result depends on the node that computes it.

Severity: wrong
Trigger: operator action
Promise: G1, Q13
Expected: the nodes use one version of the rules while hosts are updated one at a time, and no open transaction fails for the switch.
Got: the coordinator and the data node convert one instant to different local times.
Cause: src/sql/types/time_zone.cc loaded each zone from the host's files at its first use, and the nodes did not compare them.
"""

import re
import shutil
from pathlib import Path

import operator_support
import support

ZONE_DIRECTORY = Path("/usr/share/zoneinfo")
HOUR_EXPRESSION = "extract(hour FROM {} AT TIME ZONE 'Asia/Tokyo')::int"


def restart_with_later_rules(host, name):
    """In the later rules, Asia/Tokyo has the offset of Asia/Dubai. Only this node sees them."""
    later_directory = host.directory / "zoneinfo"
    shutil.copytree(ZONE_DIRECTORY, later_directory, symlinks=True)
    shutil.copy(later_directory / "Asia/Dubai", later_directory / "Asia/Tokyo")
    source_file = later_directory / "tzdata.zi"
    source = re.sub(r"Z Asia/Tokyo \S+", "Z Asia/Tokyo 3:41:12", source_file.read_text())
    source_file.write_text(re.sub(r"# version \S+", "# version 2999a", source))
    host.run_command("stop", name)
    host.run_program("unshare", "--mount", "sh", "-ec", f'mount --bind {later_directory} {ZONE_DIRECTORY}; "$@"', "sh",
                     support.arguments.binary, "cluster", "start", "--dir", host.directory, name)


def check_hours(connection, expected_hour, step):
    coordinator_hour = support.fetch_value(connection, "SELECT " + HOUR_EXPRESSION.format("timestamptz '2030-01-01 00:00Z'"))
    data_node_hour = support.fetch_value(connection, f"SELECT max({HOUR_EXPRESSION.format('instant')}) FROM events")
    session_hour = int(support.fetch_value(connection, "SELECT to_char(timestamptz '2030-01-01 00:00Z', 'HH24')"))
    if coordinator_hour == data_node_hour == session_hour == expected_hour:
        return []
    return [f"{step}: {coordinator_hour=}, {data_node_hour=}, {session_hour=}; expected {expected_hour}"]


def reproduce(is_control):
    with operator_support.create_hosts(4) as hosts:
        urls = operator_support.install_cluster(hosts, "--hosts host1,host2,host3 --coordinator-hosts host1,host4 --groups 1 --coordinators 2")
        operator_support.run_statements(urls[0], ["CREATE TABLE events (instant timestamptz)", "INSERT INTO events VALUES ('2030-01-01 00:00Z')"])

        def connect_to(index):
            hosts[0].run_command("wait", "--all")
            return support.connect(urls[index], options="-c TimeZone=Asia/Tokyo")

        connection = connect_to(0)
        connection.execute("BEGIN; INSERT INTO events TABLE events")
        if not is_control:
            restart_with_later_rules(hosts[3], "coordinator-1")
        expected_hour = 9 if is_control else 4
        violations = check_hours(connect_to(1), expected_hour, "the updated coordinator")
        connection.execute("COMMIT")
        violations += check_hours(connection, expected_hour, "an earlier session of the other coordinator")
        connection.close()
        for subcommand in ("stop", "start"):
            hosts[0].run_command(subcommand, "coordinator-0")
        return violations + check_hours(connect_to(0), expected_hour, "a coordinator that has restarted with the earlier files")


support.run_reproduction(reproduce)
