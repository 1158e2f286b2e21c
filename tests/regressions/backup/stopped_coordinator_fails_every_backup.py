"""While one coordinator is down, the documented backup command fails every time, although the others serve SQL.

Severity: promise (a needless failure)
Trigger: ordinary fault
Promise: O17
Expected: docs/operations.md passes all URLs of `cluster url`, and says "If a coordinator that it uses is lost, it fails: run it again".
  The repeated backup uses the remaining coordinators, as `cluster verify` does.
Got: each run exits with 1, "cannot connect". A scheduled backup needs all 8 coordinators.
Cause: ConnectJobs() (src/backup/client.cc) assigns URL index % count to each job, and returns the first error of a connection.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import operator_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        if not is_control:
            cluster.run_command("stop", "coordinator-1")
        operator_support.run_statements(cluster.urls[0], ["CREATE TABLE payments (id int)", "INSERT INTO payments VALUES (1)"])
        urls = cluster.run_command("url").stdout.strip()
        result = operator_support.run_program(cluster.binary, "backup", "--url", urls, cluster.directory.parent / "backup", check=False)
    return [] if result.returncode == 0 else [f"backup exited with {result.returncode}: {operator_support.get_last_line(result.stderr)}"]


support.run_reproduction(reproduce)
