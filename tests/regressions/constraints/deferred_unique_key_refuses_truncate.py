"""After a write without duplicates to a table with a deferred unique key, TRUNCATE or a rewrite fails with 55006.

Severity: needless failure
Trigger: plain use
Promise: D12
Expected: both succeed, as in PostgreSQL 15, which queues a check of such a key only for a possible duplicate.
Got: 55006, "pending trigger events". docs/sql.md lists that only for foreign keys.
Cause: every written key stays pending until the commit, and src/sql/ddl/deferred_constraints.cc refuses this DDL for any pending check.
Open: the DDL does not run the pending checks of a unique key.
"""

import psycopg

import support


def reproduce(is_control):
    violations = []
    with support.start_cluster() as cluster, support.connect(cluster.urls[0]) as connection:
        timing = "IMMEDIATE" if is_control else "DEFERRED"
        connection.execute(f"CREATE TABLE steps (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE INITIALLY {timing}, fee int)")
        for statement in ("ALTER TABLE steps ALTER fee TYPE numeric(12, 2) USING fee / 100.0", "TRUNCATE steps"):
            try:
                with connection.transaction(force_rollback=True):
                    connection.execute("INSERT INTO steps VALUES (1, 1, 150)")
                    connection.execute(statement)
            except psycopg.errors.ObjectInUse as error:
                violations.append(f"{statement}: {error.diag.message_primary}")
    return violations


support.run_reproduction(reproduce)
