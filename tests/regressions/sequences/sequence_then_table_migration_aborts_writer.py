"""A migration that alters a sequence and then its table gives 40001 to an open READ COMMITTED transaction that inserts a second row.

Severity: promise
Trigger: rare use
Promise: locks.md: "Writers of those tables wait". The cycle does not exist in PostgreSQL, so a READ COMMITTED application does not retry.
Expected: both transactions commit, as in PostgreSQL 15 and in release 3f5e11b6.
Got: the second INSERT fails with 40001, "could not serialize access due to a possible deadlock".
Cause: nextval() holds no lock, so ALTER SEQUENCE does not wait for the writer. The writer's next draw then waits for the lock of
    the sequence, while ALTER TABLE waits for the writer. The control alters the table first.
Repeats: every run.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements

INSERT_STATEMENT = "INSERT INTO entries (amount) VALUES (1)"
# The writer's isolation level, and its statement before the migration.
CASES = [("READ COMMITTED", INSERT_STATEMENT), ("REPEATABLE READ", INSERT_STATEMENT), ("SERIALIZABLE", INSERT_STATEMENT),
         ("READ COMMITTED", "SELECT nextval('entries_id_seq')"), ("READ COMMITTED", "SELECT setval('entries_id_seq', 1000)")]


def reproduce(is_control):
    violations = []
    with open_sessions() as (_, migration, writer):
        for level, first_statement in CASES[:1] if is_control else CASES:
            migration.execute("DROP TABLE IF EXISTS entries; CREATE TABLE entries (id serial PRIMARY KEY, amount int)")
            statements = ["ALTER SEQUENCE entries_id_seq AS bigint", "ALTER TABLE entries ALTER id TYPE bigint"]
            if is_control:
                statements.reverse()
            execute_each(writer, f"BEGIN ISOLATION LEVEL {level}", first_statement)
            migration_future = start_statements(migration, "BEGIN", *statements, "COMMIT", delay_s=0.5)
            sqlstate = start_statements(writer, INSERT_STATEMENT, INSERT_STATEMENT, "COMMIT").result(120)
            writer.execute("ROLLBACK")
            migration_sqlstate = migration_future.result(120)
            migration.execute("ROLLBACK")
            if sqlstate or migration_sqlstate:
                violations.append(f"after {first_statement} at {level}, the writer got {sqlstate}, and the migration {migration_sqlstate}")
    return violations


support.run_reproduction(reproduce)
