"""After BEGIN and SET LOCAL ROLE, SET TRANSACTION ISOLATION LEVEL and SET TRANSACTION SNAPSHOT fail with 25001, although no query has run.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: Q1, C11, O23
Expected: Both succeed, as in PostgreSQL.
Got: 25001, must be called before any query.
Cause: src/coordinator/session/state/variable_access.cc:87 takes the snapshot to check the role. transaction_block.cc:25 and
    snapshot_sharing.cc:25 test HasSnapshot() instead of IsSnapshotUnused(). LOCK TABLE and SET CONSTRAINTS take the snapshot too.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import psycopg

import support


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster:
        exporter, client = (support.connect(url) for url in cluster.urls)
        exporter.execute("CREATE ROLE finance SUPERUSER")
        exporter.execute("BEGIN")
        identifier = support.fetch_value(exporter, "SELECT pg_export_snapshot()")
        for statement in ["SET TRANSACTION ISOLATION LEVEL READ COMMITTED", f"SET TRANSACTION SNAPSHOT '{identifier}'"]:
            client.execute("BEGIN READ ONLY" if is_control else "BEGIN READ ONLY; SET LOCAL ROLE finance")
            try:
                client.execute(statement)
            except psycopg.errors.ActiveSqlTransaction as error:
                violations.append(f"{statement}: {error}")
            client.rollback()
    return violations


support.run_reproduction(reproduce)
