"""A read that crashes each primary that runs it is resent once a minute without end, and so aborts the group's transactions again and again.

Severity: hang (a regression of e9b7c64)
Trigger: rare fault
Promise: P5, G7
Expected: the read fails with 40001 after at most MAX_CRASH_COUNT crashes. The script kills a primary only while it computes the read.
Got: the read is resent after every crash.
Cause: PrimaryLosses (src/coordinator/transaction/primary_losses.h) only delays the next attempt.
Repeats: 1 of 1 runs; control 0 of 1.
"""

import os
import time
from pathlib import Path

import storage_support
import support
from commit_support import open_transaction, start_query_string

MAX_CRASH_COUNT = 6
CPU_TIME_UNTIL_CRASH_S = 0.5
REPORT_QUERY = "SELECT count(*) FROM accounts, rates WHERE length(md5((accounts.id + rates.id)::text)) = 32"


def get_cpu_time_s(process_id):
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def wait_for_busy_node(nodes, report):
    """Returns the node that uses CPU_TIME_UNTIL_CRASH_S within 5 s, which an idle one does not, or None once `report` has ended."""
    samples = []
    while not report.done():
        samples = [*samples[-50:], [get_cpu_time_s(node["pid"]) for node in nodes]]
        for node, first_s, last_s in zip(nodes, samples[0], samples[-1]):
            if last_s - first_s >= CPU_TIME_UNTIL_CRASH_S:
                return node
        time.sleep(0.1)
    return None


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE rates (id int PRIMARY KEY) DISTRIBUTE BY REPLICATION")
        connection.execute("INSERT INTO accounts SELECT generate_series(1, 10000); INSERT INTO rates SELECT generate_series(1, 100000)")
        cluster.run_command("wait", "--all")
        reader = open_transaction(cluster.urls[0], "SET TRANSACTION READ ONLY")
        report = start_query_string(reader, REPORT_QUERY)
        crash_count = 0
        while primary := wait_for_busy_node(cluster.get_nodes(group=0), report):
            if crash_count == MAX_CRASH_COUNT:
                return [f"the read runs again after it has crashed {crash_count} primaries"]
            if is_control:
                return []
            storage_support.kill_node(cluster, primary["name"])
            crash_count += 1
            storage_support.run_with_retries(cluster.urls[0], "SELECT id FROM accounts WHERE id = 1")
            cluster.run_command("start", primary["name"])
            cluster.run_command("wait", "--all")
        response = report.result()
        if response.sqlstate != "40001" or crash_count != MAX_CRASH_COUNT:
            return [f"the read ended after {crash_count} crashes with {response}"]
        return []


support.run_reproduction(reproduce)
