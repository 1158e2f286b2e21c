"""A primary that hands over during an expensive scan hangs until the scan's slice ends, so a second switchover stops the group's writes.

Severity: hang
Trigger: operator action
Promise: P5, L14, O9 (docs/query-execution.md: "Handovers can repeat any number of times")
Expected: each former primary becomes a standby, and an INSERT after two switchovers succeeds within 10 s.
Got: both former primaries stop answering, and the group has no majority for over 30 s, after which the report fails with 57P03.
Cause: Primary::~Primary() (src/datanode/primary.cc) joins the scan worker on the event loop. Destroying the links does not call
  Abandon() for their requests, as Request::Cancel() does, so the worker evaluates the filter for all remaining rows of its slice.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import subprocess
import time

import storage_support
import support
from commit_support import start_query_string

REPORT_QUERY = "SELECT count(*) FROM documents WHERE " + " OR ".join(f"repeat('a', 7000000 + id % {modulus}) ~ '(a|b){{200}}[cd]'" for modulus in range(2, 6))


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY); INSERT INTO documents SELECT generate_series(1, 100000)")
        cluster.run_command("wait", "--all")
        connection.execute("BEGIN READ ONLY; SELECT count(*) FROM documents")
        report = start_query_string(connection, REPORT_QUERY, delay_s=0)
        primary = cluster.get_nodes(group=0, state="primary")[0]
        for standby in cluster.get_nodes(group=0, state="standby")[:1 if is_control else 2]:
            time.sleep(3)
            switchover = subprocess.Popen([cluster.binary, "cluster", "switchover", "--dir", cluster.directory, standby["name"]])
            has_handed_over = support.wait_until(lambda: storage_support.get_node(cluster, primary["name"])["state"] != "primary")
            switchover.kill()  # The command does not return during the outage.
            if not has_handed_over:
                raise RuntimeError(f"{primary['name']} has not handed over")
            primary = standby
        result = storage_support.run_with_retries(cluster.urls[0], "INSERT INTO documents VALUES (0) ON CONFLICT DO NOTHING", timeout_s=10)
        violations = [f"the report ended with {report.result()}"] if report.done() else []
        if not isinstance(result, tuple):
            violations.append(f"no INSERT succeeded within 10 s: {result!r}; the members are {[node['state'] for node in cluster.get_nodes(group=0)]}")
        return violations


support.run_reproduction(reproduce)
