"""Six crashes of a group's primaries on a fixed schedule fail a read-only report that causes none of them.

Open: see the known issues in README.md.
Severity: needless failure
Trigger: rare fault
Promise: G7
Expected: the report continues until the script cancels it.
Got: 40001 "after several of its primaries were lost during this statement".
Cause: PrimaryLosses (src/coordinator/transaction/primary_losses.h) attributes the crashes to the report, because each occurs while it
  runs, and none during its last delay. The control omits the first crash.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time

import storage_support
import support
from commit_support import open_transaction, start_query_string

CRASH_TIMES_S = [2, 12, 24, 42, 82, 152]
REPORT_QUERY = "SELECT count(*) FROM accounts, rates WHERE length(md5((accounts.id + rates.id)::text)) = 32"


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE rates (id int PRIMARY KEY) DISTRIBUTE BY REPLICATION")
        connection.execute("INSERT INTO accounts SELECT generate_series(1, 10000); INSERT INTO rates SELECT generate_series(1, 100000)")
        cluster.run_command("wait", "--all")
        reader = open_transaction(cluster.urls[0], "SET TRANSACTION READ ONLY")
        report = start_query_string(reader, REPORT_QUERY)
        start_time = time.monotonic()
        for crash_time_s in CRASH_TIMES_S[1:] if is_control else CRASH_TIMES_S:
            time.sleep(max(0, start_time + crash_time_s - time.monotonic()))
            name = cluster.get_nodes(group=0, state="primary")[0]["name"]
            storage_support.kill_node(cluster, name)
            storage_support.run_with_retries(cluster.urls[0], "SELECT id FROM accounts WHERE id = 1")
            cluster.run_command("start", name)
            cluster.run_command("wait", "--all")
        reader.cancel()
        response = report.result(20)
        return [] if response.sqlstate == "57014" else [f"the report ended before its cancellation with {response}"]


support.run_reproduction(reproduce)
