"""A migration that alters a sequence and then its table gives 40001 to an open READ COMMITTED transaction that inserts a second row.

Open: see the known issues in README.md.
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


def reproduce(is_control):
    with open_sessions() as (_, migration, writer):
        migration.execute("CREATE TABLE entries (id serial PRIMARY KEY, amount int)")
        statements = ["ALTER SEQUENCE entries_id_seq AS bigint", "ALTER TABLE entries ALTER id TYPE bigint"]
        if is_control:
            statements.reverse()
        execute_each(writer, "BEGIN ISOLATION LEVEL READ COMMITTED", INSERT_STATEMENT)
        migration_future = start_statements(migration, "BEGIN", *statements, "COMMIT", delay_s=0.5)
        sqlstate = start_statements(writer, INSERT_STATEMENT, "COMMIT").result(120)
        writer.execute("ROLLBACK")
        migration_future.result(120)
    return [f"the writer failed with {sqlstate}"] if sqlstate else []


support.run_reproduction(reproduce)
