"""After `cancel-resize`, `cluster down` on the last of three hosts waits `drain_timeout_ms` for a base backup that is not due.

Severity: needless wait
Trigger: plain use
Promise: CHANGELOG.md: with an archive, `cluster down` "takes about 2 s longer, and waits for a base backup that is due".
Expected: the command returns before `drain_timeout_ms` on each host.
Got: on the last host, it exits with 0 only after that time.
Cause: that host's manager still reports that it is the primary, but has no majority, so QueryLayout() gets no answer.
    Without the map's version, HasCurrentBaseBackup() takes the canceled group for one that has had buckets.
Control: `archive backup` follows the cancellation.
Open: yes
"""

import tempfile
import time
from pathlib import Path

import archive_support
import operator_support
import support

DRAIN_TIMEOUT_S = 15


def reproduce(is_control):
    with operator_support.create_hosts(3) as hosts, tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as location:
        url = operator_support.install_cluster(hosts, "--hosts host1,host2,host3 --groups 1 --coordinators 1", archive_location=location,
                                               drain_timeout_ms=DRAIN_TIMEOUT_S * 1000)[0]
        operator_support.run_statements(url, ["CREATE TABLE entries AS SELECT generate_series(1, 50000) AS id"])
        archive_support.wait_for_base_backup(location)
        hosts[0].run_command("add-group", "--hosts", "host1,host2,host3")
        operator_support.copy_configuration(hosts[0], hosts)
        for host in hosts:
            host.run_command("reload")
        for host in hosts:
            host.run_command("up", "--host", host.name, "--create", "--first-group", 1)
        assert support.wait_until(lambda: any(Path(location).glob("*/data-1/base/*[0-9]")), 60), "data-1 has archived no checkpoint"
        hosts[0].run_program("timeout", 3, support.arguments.binary, "cluster", "resize", "--dir", hosts[0].directory,
                             "--groups", 2, "--max-rows-per-second", 100, check=False)
        hosts[0].run_command("cancel-resize")
        operator_support.copy_configuration(hosts[0], hosts)
        for host in hosts:
            host.run_command("reload")
        if is_control:
            archive_support.run_archive_command("backup", location)
        primary_name = hosts[0].get_nodes(role="manager", state="primary")[0]["name"]
        primary_host_name = hosts[0].read_nodes()[primary_name]["host"]
        violations = []
        for host in sorted(hosts, key=lambda host: host.name == primary_host_name):
            start_time = time.monotonic()
            host.run_command("down")
            if (elapsed_time_s := time.monotonic() - start_time) >= DRAIN_TIMEOUT_S:
                violations.append(f"cluster down took {elapsed_time_s:.1f} s on {host.name}; expected less than {DRAIN_TIMEOUT_S} s")
        return violations


support.run_reproduction(reproduce)
