"""A READ ONLY report that has exported or imported a snapshot gets 40001 at its COMMIT after a 4 s pause of its coordinator.

Open: see the known issues in README.md.
Severity: promise
Trigger: ordinary fault
Promise: G30; docs/guarantees.md: a report gets 40001 only if its coordinator is paused or cut off for over 60 s
Expected: COMMIT succeeds, as it does for the same report without the export. The manual recommends the export for long reports.
Got: all queries succeed, and COMMIT gives 40001 "was aborted when the coordinator's manager session expired".
  A client that follows the manual then runs the whole report again.
Cause: src/coordinator/session/state/snapshot_sharing.cc:57 and src/coordinator/transaction/distributed_transaction.cc:167 call
  ExposeId() only to prevent a retry. src/coordinator/transaction/two_phase_commit.cc:84 then excludes the transaction from the
  read-only commit, and CheckAlive() in PrepareParticipants() fails because the expiry has aborted its ID.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import signal
import time

import support
from commit_support import create_accounts, run_query_string


def start_report(url, first_statement):
    connection = support.connect(url)
    connection.execute("BEGIN READ ONLY")
    connection.execute(first_statement)
    connection.execute("SELECT sum(balance) FROM accounts")
    return connection


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        writer = support.connect(cluster.urls[1])
        create_accounts(writer)
        exporter = start_report(cluster.urls[1], "SELECT 1")
        identifier = support.fetch_value(exporter, "SELECT pg_export_snapshot()")
        reports = {statement: start_report(cluster.urls[0], statement)
                   for statement in ("SELECT 1", "SELECT pg_export_snapshot()", f"SET TRANSACTION SNAPSHOT '{identifier}'")}
        coordinator = cluster.get_nodes(name="coordinator-0")[0]
        if not is_control:
            cluster.send_signal(coordinator, signal.SIGSTOP)
        time.sleep(4)
        writer.execute("UPDATE accounts SET balance = balance + 1")
        cluster.send_signal(coordinator, signal.SIGCONT)
        time.sleep(1)
        for statement, connection in reports.items():
            response = run_query_string(connection, "SELECT sum(balance) FROM accounts; COMMIT")
            if response.sqlstate or response.row_sets != [[["4000"]]]:
                violations.append(f"the report that started with {statement} got {response.row_sets} and {response.message}")
    return violations


support.run_reproduction(reproduce)
