"""After a write without duplicates to a table with a deferred unique key, TRUNCATE or a rewrite fails with 55006.

Severity: needless failure
Trigger: plain use
Promise: D12
Expected: both succeed, as in PostgreSQL 15, which queues a check of such a key only for a possible duplicate.
Got: 55006, "pending trigger events". docs/sql.md lists that only for foreign keys.
Cause: every written key stays pending until the commit, and src/sql/ddl/deferred_constraints.cc refuses this DDL for any pending check.
"""

import psycopg

import support

INSERT_DUPLICATES = "INSERT INTO steps VALUES (1, 1), (2, 1)"
RETYPE_KEY = "ALTER TABLE steps ALTER rank TYPE text"
# Each transaction leaves a duplicate.
INVALID_TRANSACTIONS = [
    f"{INSERT_DUPLICATES}; {RETYPE_KEY}",
    f"INSERT INTO steps VALUES (1, 1); {RETYPE_KEY}; INSERT INTO steps VALUES (2, '1')",
    f"{INSERT_DUPLICATES}; SAVEPOINT s; DELETE FROM steps; {RETYPE_KEY}; ROLLBACK TO s",
    f"""CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {INSERT_DUPLICATES}; RETURN NULL; END';
        CREATE TRIGGER fill AFTER TRUNCATE ON steps EXECUTE FUNCTION fill(); TRUNCATE steps""",
]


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
        for statements in INVALID_TRANSACTIONS:
            try:
                with connection.transaction():
                    connection.execute(statements)
                return violations + [f"{statements} has committed a duplicate"]
            except (psycopg.errors.UniqueViolation, psycopg.errors.ObjectInUse):
                pass
    return violations


support.run_reproduction(reproduce)
