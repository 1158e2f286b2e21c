"""A report in its first 5 s fails with 40001 if a filter resets its coordinator's connections for 4 s, but survives if the filter drops them.

Severity: promise
Trigger: rare fault
Promise: G30; docs/guarantees.md: a report gets 40001 only if its coordinator is paused or cut off for over 60 s
Expected: the report's second query returns the sum of its snapshot.
Got: 40001 "snapshot too old: it lapsed when the coordinator's manager session expired".
Cause: src/manager/failure_detector.cc:126 pins the recent snapshots of an expired session only after a silence, and takes a closed
  connection for a crash. A report has its own pin only after 5 s (src/coordinator/transaction/snapshot_cache.cc:52).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import support
from commit_support import create_accounts, run_query_string
from links_support import HOSTS, add_filter_rule, run_on_host, start_multi_host_cluster

REPORT_HOST = HOSTS[3]


def reproduce(is_control):
    with start_multi_host_cluster(2, [REPORT_HOST, HOSTS[4]]) as cluster:
        writer = support.connect(cluster.urls[1])
        create_accounts(writer)
        report = support.connect(cluster.urls[0])
        report.execute("BEGIN READ ONLY")
        report.execute("SELECT sum(balance) FROM accounts")
        verdict = "drop" if is_control else "ip protocol tcp reject with tcp reset"
        for host in (*HOSTS[:3], HOSTS[4]):
            add_filter_rule(REPORT_HOST, f"ip saddr {host} {verdict}")
        for _ in range(40):
            writer.execute("UPDATE accounts SET balance = balance + 1")
            time.sleep(0.1)
        run_on_host(REPORT_HOST, "nft", "delete", "table", "ip", "faults")
        response = run_query_string(report, "SELECT sum(balance) FROM accounts; COMMIT")
        if response.sqlstate or response.row_sets != [[["4000"]]]:
            return [f"the report got {response.row_sets} and {response.message}"]
        return []


support.run_reproduction(reproduce)
