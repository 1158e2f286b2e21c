"""At READ COMMITTED, a transaction block with VALIDATE CONSTRAINT gives 40001 to open writers, and to itself if it has backfilled the table.

Severity: promise
Trigger: plain use
Promise: I4. read-committed.md lists neither case among the "Errors that remain". locks.md mentions the writers' 40001 without a level.
Expected: as in PostgreSQL 15, both transactions commit. Rails, Django and Alembic run each migration in a transaction block.
Got: 40001 at COMMIT. Beside steady writes, a migration that fixes rows and then validates can never commit. A writer of the referenced
    table fails too, although it has not touched the validated one.
Cause: src/sql/ddl/ddl.cc:62-63 takes only SHARE UPDATE EXCLUSIVE, and ddl.cc:79-81 upgrades it only outside a block. The commit then
    changes the definition under running writers, and BuildCommitRequest() (commit_request.cc:28-33) consumes the table because it was
    read, although each write that the migration has missed obeys the constraint.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements, try_execute

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
SCHEMA = """DROP TABLE IF EXISTS entries, accounts;
    CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0);
    CREATE TABLE entries (id int PRIMARY KEY, account_id int); INSERT INTO entries VALUES (1, 0);
    ALTER TABLE entries ADD CONSTRAINT account_key FOREIGN KEY (account_id) REFERENCES accounts NOT VALID"""
BACKFILL = "UPDATE entries SET account_id = 1 WHERE account_id = 0"
VALIDATE = "ALTER TABLE entries VALIDATE CONSTRAINT account_key"


def check_other_changes(migration, writer):
    """A validation must not hide another change of the table, in its own transaction or in an earlier one, from a writer."""
    violations = []
    addition = "ALTER TABLE entries ADD CHECK (id < 10)"
    for statements in ([BEGIN, addition, VALIDATE, "COMMIT"], [BEGIN, VALIDATE, addition, "COMMIT"], [addition, VALIDATE]):
        execute_each(migration, SCHEMA, BACKFILL)
        execute_each(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM accounts")
        execute_each(migration, *statements)
        state = try_execute(writer, "INSERT INTO entries VALUES (10, 1)", "COMMIT")
        writer.execute("ROLLBACK")
        if state != "40001":
            violations.append(f"after {statements}, an outdated writer got {state}")
    return violations


def reproduce(is_control):
    validation = "SELECT 1" if is_control else VALIDATE
    states = {}
    with open_sessions() as (_, migration, writer):
        execute_each(migration, SCHEMA, BEGIN, BACKFILL, validation)
        write = start_statements(writer, BEGIN, "INSERT INTO entries VALUES (2, 1)", "COMMIT")
        states["the migration that backfills and validates"] = try_execute(migration, "COMMIT")
        states["the insertion before its commit"] = write.result(30)

        execute_each(migration, SCHEMA, BACKFILL)
        execute_each(writer, BEGIN, "UPDATE accounts SET balance = 5 WHERE id = 1")
        commit = start_statements(migration, BEGIN, validation, "COMMIT")
        states["the open writer of the referenced table"] = try_execute(writer, "COMMIT")
        states["the migration that only validates"] = commit.result(30)

        execute_each(migration, SCHEMA, BEGIN, BACKFILL, validation)
        write = start_statements(writer, BEGIN, "UPDATE entries SET id = 3 WHERE id = 1", "COMMIT", delay_s=1.5)
        states["the migration that blocks a writer"] = try_execute(migration, "COMMIT")
        states["the writer of a backfilled row"] = write.result(30)

        execute_each(migration, SCHEMA, BACKFILL)
        execute_each(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ", "INSERT INTO entries VALUES (2, 1)")
        execute_each(migration, BEGIN, validation, "COMMIT")
        states["a later write of a snapshot isolation writer"] = try_execute(writer, "INSERT INTO entries VALUES (3, 1)", "COMMIT")
        violations = [] if is_control else check_other_changes(migration, writer)
    return violations + [f"{name} got {state}" for name, state in states.items() if state is not None]


support.run_reproduction(reproduce)
