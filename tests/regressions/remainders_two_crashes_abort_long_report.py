"""Two crashes of a group's primary within 30 s abort a long read-only report, although the first member has recovered in between.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare fault
Promise: G7, B4 (docs/query-execution.md states this limit, L15)
Expected: the report continues on the third primary until the script cancels it.
Got: 40001 "lost the connection to the primary of group 0".
Cause: PrimaryLosses (src/coordinator/transaction/primary_losses.h) cannot distinguish unrelated crashes from those that the statement
  causes, and an aggregate returns no row that would reset the count.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import storage_support
import support
from commit_support import start_query_string

REPORT_QUERY = "SELECT count(*) FROM accounts, rates WHERE length(md5((accounts.id + rates.id)::text)) = 32"


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE rates (id int PRIMARY KEY) DISTRIBUTE BY REPLICATION")
        connection.execute("INSERT INTO accounts SELECT generate_series(1, 100000); INSERT INTO rates SELECT generate_series(1, 10000)")
        cluster.run_command("wait", "--all")
        connection.execute("BEGIN READ ONLY; SELECT count(*) FROM accounts")
        report = start_query_string(connection, REPORT_QUERY, delay_s=2)
        for _ in range(1 if is_control else 2):
            name = cluster.get_nodes(group=0, state="primary")[0]["name"]
            storage_support.kill_node(cluster, name)
            storage_support.run_with_retries(cluster.urls[0], "SELECT id FROM accounts WHERE id = 1")
            cluster.run_command("start", name)
            cluster.run_command("wait", "--all")
            time.sleep(2)
        connection.cancel()
        response = report.result(20)
        return [] if response.sqlstate == "57014" else [f"the report ended before its cancellation with {response.sqlstate}: {response.message}"]


support.run_reproduction(reproduce)
