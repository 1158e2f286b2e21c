"""If `cluster down` follows a group's first election within a fraction of a second, `--latest` silently lacks acknowledged commits.

Severity: loss
Trigger: plain use, with rare timing
Promise: continuous-backup.md: "Once `cluster down` has exited with 0 on every host, `--latest` has every acknowledged commit."
Expected: the restored table has the row that was inserted before the stop.
Got: every `cluster down` exits with 0, `archive check` finds no defect, and the row is missing.
Cause: a step of the managers relies on the first entry of the group's new term, but the group stops before it logs their new HistoryId.
    Its objects keep the earlier one, so LogReader::ConfirmHistoryFrom() fails, and the plan ends before that step.
Control: 2 s pass between the start and the insertion.
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import archive_support
import operator_support
import support

DURATION_S = 50


def reproduce(is_control):
    with (operator_support.create_hosts(3) as hosts, tempfile.TemporaryDirectory(dir=support.arguments.parent_directory) as location,
          ThreadPoolExecutor() as executor):
        url = operator_support.install_cluster(hosts, "--hosts host1,host2,host3 --groups 4 --coordinators 1", archive_location=location,
                                               drain_timeout_ms=5000)[0]
        operator_support.run_statements(url, ["CREATE TABLE entries (id int PRIMARY KEY)"])
        archive_support.wait_for_base_backup(location)
        deadline = time.monotonic() + DURATION_S
        row_count = 0
        while time.monotonic() < deadline:
            row_count += 1
            operator_support.run_statements(url, [f"INSERT INTO entries VALUES ({row_count})"])
            if not any(list(executor.map(lambda host: host.run_command("down", check=False).returncode, hosts))):
                with archive_support.start_restored_cluster(location, "--latest", port_offset=100) as restored:
                    actual = operator_support.fetch_outcome(restored.urls[0], "SELECT count(*) FROM entries")
                if actual != [(row_count,)]:
                    return [f"after stop {row_count}, count(*) of the restored table is {actual}; expected {row_count}"]
            for host in hosts:
                host.run_command("up", "--host", host.name)
            hosts[0].run_command("wait", "--all")
            time.sleep(2 if is_control else 0)
        print(f"{row_count} stops have lost no row")
    return []


support.run_reproduction(reproduce)
