"""nextval() and setval() do not wait for an uncommitted change of their sequence.

Severity: wrong
Trigger: rare use
Promise: D15, Q1
Expected: as in PostgreSQL 15, they wait until lock_timeout, and after the commit they use the new definition.
    A GRANT or a comment delays neither.
Got: they use the committed definition at once, and a RESTART discards their effect.
Cause: that of alter_sequence_blocks_no_nextval.py.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements, try_execute

# The uncommitted DDL, and the expected SQLSTATE of a call under lock_timeout.
CHANGES = [("ALTER SEQUENCE ids NO CYCLE", "55P03"), ("ALTER SEQUENCE ids RENAME TO old_ids", "55P03"), ("DROP SEQUENCE ids", "55P03"),
           ("TRUNCATE invoices RESTART IDENTITY", "55P03"),
           ("GRANT USAGE ON SEQUENCE ids TO PUBLIC", None), ("COMMENT ON SEQUENCE ids IS 'text'", None)]
# The statement that precedes the call, the call, the end of the RESTART's transaction, and the next value after the call.
WAITS = [("SELECT", "nextval('ids')", "COMMIT", 101), ("SELECT", "setval('ids', 500)", "COMMIT", 501),
         ("SELECT", "nextval('ids')", "ROLLBACK", 503),
         ("BEGIN ISOLATION LEVEL READ COMMITTED", "nextval('ids')", "COMMIT", 101),
         ("BEGIN ISOLATION LEVEL READ COMMITTED", "setval('ids', 500)", "COMMIT", 501)]


def reproduce(is_control):
    violations = []
    with open_sessions() as (_, migration, writer):
        migration.execute("CREATE TABLE invoices (id int); CREATE SEQUENCE ids OWNED BY invoices.id")
        writer.execute("SET lock_timeout = 100")
        for ddl, expected in CHANGES:
            execute_each(migration, "BEGIN", "SELECT" if is_control else ddl)
            for call in ("nextval('ids')", "setval('ids', 1)"):
                sqlstate = try_execute(writer, f"SELECT {call}")
                if sqlstate != (None if is_control else expected):
                    violations.append(f"{call} gave {sqlstate} during {ddl}")
            migration.execute("ROLLBACK")
        writer.execute("RESET lock_timeout")
        for first_statement, call, last_statement, expected in () if is_control else WAITS:
            execute_each(writer, first_statement, "SELECT count(*) FROM invoices")
            execute_each(migration, "BEGIN", "ALTER SEQUENCE ids RESTART 100")
            future = start_statements(writer, f"SELECT {call}", "COMMIT")
            migration.execute(last_statement)
            actual = future.result(30) or support.fetch_value(migration, "SELECT nextval('ids')")
            writer.execute("ROLLBACK")
            if actual != expected:
                violations.append(f"{first_statement}; {call}, {last_statement}: expected the next value {expected}, got {actual}")
    return violations


support.run_reproduction(reproduce)
