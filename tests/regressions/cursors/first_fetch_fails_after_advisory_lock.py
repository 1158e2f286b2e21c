"""The first FETCH of a cursor with FOR UPDATE gives 40001 if an advisory lock or LOCK TABLE has followed its DECLARE.

Severity: needless failure
Trigger: plain use
Promise: Q1, C7 (the cursor has read and locked its rows at DECLARE, so G28 does not apply)
Expected: as in PostgreSQL 15 and at 7fa759d, FETCH returns the locked rows. No other transaction can have changed them.
Got: 40001, "a change between the transaction's snapshot and its lock", if another session has held the lock or written the table since
the DECLARE. With one FETCH before the lock, all later ones succeed.
Cause: since 7dabc7d8, DECLARE replaces its stored rows with a second execution (src/coordinator/session/statement/utility_statements.cc).
That one calls CanAccessTables() at the first FETCH (src/sql/executor/execution.cc, ComputeBatch), as if it were a new query.
Repeats: 3 of 3 runs; control, which fetches one row before the lock, 0 of 1.
"""

import psycopg

import support

LOCK_STATEMENTS = ["SELECT pg_advisory_xact_lock(1)", "LOCK TABLE journal"]


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        worker, writer = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        worker.execute("CREATE TABLE payouts (id int PRIMARY KEY); CREATE TABLE journal (id int); INSERT INTO payouts VALUES (1), (2)")
        violations = []
        for lock_statement in LOCK_STATEMENTS:
            worker.execute("BEGIN; DECLARE pending CURSOR FOR SELECT id FROM payouts ORDER BY id FOR UPDATE")
            rows = worker.execute("FETCH pending").fetchall() if is_control else []
            writer.execute("SELECT pg_advisory_xact_lock(1); INSERT INTO journal VALUES (1)")
            worker.execute(lock_statement)
            try:
                rows += worker.execute("FETCH ALL pending").fetchall()
                assert rows == [(1,), (2,)], rows
                worker.execute("COMMIT")
            except psycopg.errors.SerializationFailure as error:
                violations.append(f"after {lock_statement}: {error.diag.message_primary}")
                worker.execute("ROLLBACK")
        return violations


support.run_reproduction(reproduce)
