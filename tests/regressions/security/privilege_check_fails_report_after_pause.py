"""After a pause of its coordinator, an ordinary role's report gets 40001 at its next table, while the administrator's continues.

Severity: needless failure
Trigger: ordinary fault
Promise: S7
Expected: both reports read their snapshot.
Got: 40001, transaction was aborted when the coordinator's manager session expired.
Cause: CheckLatestPrivileges() (src/coordinator/session/query/query_execution.cc:114) fetches the latest catalog with
TakeLatestSnapshot(), whose CheckAlive() fails a transaction that could no longer write.
Repeats: every run; the control has no pause.
"""

import signal
import time

import psycopg

import support


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        reports = {role: support.connect(cluster.urls[0]) for role in ["NONE", "clerk"]}
        reports["NONE"].execute("""CREATE TABLE accounts AS SELECT 1 AS id; CREATE TABLE entries AS SELECT 7 AS amount;
                                   CREATE ROLE clerk; GRANT SELECT ON accounts, entries TO clerk""")
        snapshot_holder = support.connect(cluster.urls[1])  # Otherwise cleanup passes the snapshots of both reports.
        snapshot_holder.execute("BEGIN; SELECT FROM accounts")
        for role, report in reports.items():
            report.execute(f"SET ROLE {role}; BEGIN; SELECT FROM accounts")
        if not is_control:
            coordinator = cluster.get_nodes(name="coordinator-0")[0]
            cluster.send_signal(coordinator, signal.SIGSTOP)
            time.sleep(6)  # The manager expires the coordinator's session.
            cluster.send_signal(coordinator, signal.SIGCONT)
        violations = []
        for role, report in reports.items():
            try:
                assert support.fetch_value(report, "SELECT amount FROM entries") == 7
                report.execute("COMMIT")
            except psycopg.Error as error:
                violations.append(f"role {role}: {error.sqlstate} {error}")
        return violations


support.run_reproduction(reproduce)
