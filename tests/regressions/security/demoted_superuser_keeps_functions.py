"""After NOSUPERUSER or DROP ROLE, the role's open transaction still terminates other sessions, and reads their queries and all password verifiers.

Open: see the known issues in README.md.
Severity: security
Trigger: rare use
Promise: S19 (a query needs its privileges in its snapshot and when it runs), S11, S15, F18
Expected: 42501 or hidden texts, as in PostgreSQL at REPEATABLE READ, and as a query of a table gets in the same transaction.
Got: each statement succeeds, for as long as the transaction stays open.
Cause: these call IsSuperuser() with the snapshot's catalog only, whereas CheckLatestPrivileges() covers tables and views: QuerySessions()
  (src/coordinator/session/state/session_state.cc:298), ReadBackupSteps() and ReadNodes() (views/operator_views.cc), ReadStatements() and
  ResetStatementStatistics() (views/statement_views.cc), SkipTransactionIds(), PlanVerification(), PromoteCluster() and ReadHotKeys().
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

STATEMENTS = [
    "SELECT 1 FROM pg_stat_activity WHERE query LIKE '%payroll' || '_run%'",
    "SELECT 1 FROM snapshard_backup_steps WHERE sql LIKE '%SCRAM-SHA-256%'",
    "SELECT pg_stat_statements_reset()",
    "SELECT pg_terminate_backend({process_id})",
]


def check_revocation(url, administrator, revocation, is_control):
    violations = []
    execute_each(administrator, "DROP ROLE IF EXISTS contractor", "CREATE ROLE contractor LOGIN SUPERUSER PASSWORD 'secret'")
    other = support.connect(url)
    process_id = support.fetch_value(other, "SELECT pg_backend_pid() AS payroll_run")
    contractor = support.connect(url, user="contractor", password="secret")
    steps = [(contractor, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1"), (administrator, revocation)]
    for step in reversed(steps) if is_control else steps:
        execute_each(*step)
    time.sleep(1)  # The contractor's coordinator receives the change.
    contractor.execute("SAVEPOINT attempt")
    for statement in STATEMENTS:
        result = execute_statement(contractor, statement.format(process_id=process_id))
        if isinstance(result, list) and result:
            violations.append(f"after {revocation}, {statement} returned {result}; expected 42501 or no row")
        execute_statement(contractor, "ROLLBACK TO attempt")
    return violations


def reproduce(is_control):
    revocations = ["ALTER ROLE contractor NOSUPERUSER"] + ([] if is_control else ["DROP ROLE contractor"])
    with open_sessions() as (cluster, administrator, _):
        return [violation for revocation in revocations for violation in check_revocation(cluster.urls[1], administrator, revocation, is_control)]


support.run_reproduction(reproduce)
