"""Two crashes of a group's primary within 30 s abort a long read-only report, although the first member has recovered in between.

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
from commit_support import open_transaction, start_query_string

REPORT_DURATION_S = 12
REPORT_QUERY = "SELECT count(*) FROM accounts, rates WHERE length(md5((accounts.id + rates.id)::text)) = 32 AND rates.id <= {}"


def crash_primaries(cluster, crash_count):
    for _ in range(crash_count):
        name = cluster.get_nodes(group=0, state="primary")[0]["name"]
        storage_support.kill_node(cluster, name)
        storage_support.run_with_retries(cluster.urls[0], "SELECT id FROM accounts WHERE id = 1")
        cluster.run_command("start", name)
        cluster.run_command("wait", "--all")
        time.sleep(0.5)


def reproduce(is_control):
    violations = []
    crash_count = 1 if is_control else 2
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE rates (id int PRIMARY KEY) DISTRIBUTE BY REPLICATION")
        connection.execute("CREATE TABLE totals (total bigint)")
        connection.execute("INSERT INTO accounts SELECT generate_series(1, 10000); INSERT INTO rates SELECT generate_series(1, 100000)")
        cluster.run_command("wait", "--all")
        start_time = time.monotonic()
        reader = open_transaction(cluster.urls[0], "SET TRANSACTION READ ONLY; " + REPORT_QUERY.format(200))
        rate_count = min(50000, int(200 * REPORT_DURATION_S / (time.monotonic() - start_time)))
        query = REPORT_QUERY.format(rate_count)
        for client, text in [(reader, query), (connection, f"INSERT INTO totals VALUES (0); {query}")]:
            report = start_query_string(client, text)
            crash_primaries(cluster, crash_count)
            response = report.result(120)
            if response.row_sets != [[[str(10000 * rate_count)]]]:
                violations.append(f"{text} ended with {response}")
        # This report takes minutes, so both crashes interrupt it even on a slow machine.
        report = start_query_string(reader, REPORT_QUERY.format(100000), delay_s=2)
        crash_primaries(cluster, crash_count)
        time.sleep(3)
        reader.cancel()
        if (response := report.result(20)).sqlstate != "57014":
            violations.append(f"the long report ended before its cancellation with {response}")
    return violations


support.run_reproduction(reproduce)
