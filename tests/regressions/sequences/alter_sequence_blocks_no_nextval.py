"""ALTER SEQUENCE does not block nextval, so a migration that restarts or replaces a sequence at its current position repeats IDs.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: D15, Q1, D1. sql.md lists no such difference. PostgreSQL's manual: "ALTER SEQUENCE blocks concurrent nextval, currval, lastval,
    and setval calls", which is the only way to lock a sequence there.
Expected: as in PostgreSQL 15, the other session waits, or one of the two transactions fails. No value is returned twice.
Got: the other session draws from the committed definition and commits, and so does the migration. After RESTART or a replacement the
    next insertion stores the same invoice number again. With setval, the other session's number lies in the reserved range.
Cause: src/sql/ddl/ddl_editor.cc:90. AddAffectedTable() locks only tables, and a draw takes no lock (sequence_state.cc:105). Unlike a
    table's rows, a position that the transaction has read is not consumed by its commit, although RestartSequence() (sequences.cc:156)
    and RemoveSequence() discard it. The restart for a changed direction (sequences.cc:148) has the same race within one statement.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements, try_execute

INSERT = "INSERT INTO invoices DEFAULT VALUES"
# Each case is the statements before and after the concurrent insertion. The first one locks the sequence in PostgreSQL.
MIGRATIONS = {
    "restart": (
        ["ALTER SEQUENCE numbers AS bigint",
         "DO $$ BEGIN EXECUTE format('ALTER SEQUENCE numbers RESTART %s', (SELECT last_value + 1 FROM numbers)); END $$"],
        []),
    "replacement": (
        ["ALTER SEQUENCE numbers RENAME TO old_numbers", "CREATE SEQUENCE numbers AS bigint",
         "SELECT setval('numbers', last_value) FROM old_numbers"],
        ["ALTER TABLE invoices ALTER number SET DEFAULT nextval('numbers')", "DROP SEQUENCE old_numbers"]),
    "reserved range": (
        ["ALTER SEQUENCE numbers NO CYCLE", "SELECT nextval('numbers')"],
        ["SELECT setval('numbers', currval('numbers') + 9)",
         "INSERT INTO invoices SELECT generate_series(currval('numbers') - 9, currval('numbers'))"]),
}


def reproduce(is_control):
    violations = []
    with open_sessions() as (_, migration, writer):
        for name, (first_statements, last_statements) in MIGRATIONS.items():
            execute_each(migration, "DROP TABLE IF EXISTS invoices", "DROP SEQUENCE IF EXISTS numbers", "CREATE SEQUENCE numbers AS int",
                         "CREATE TABLE invoices (number bigint DEFAULT nextval('numbers'))", INSERT)
            if is_control:
                writer.execute(INSERT)
            execute_each(migration, "BEGIN", *first_statements)
            insertion = start_statements(writer, "SELECT 1" if is_control else INSERT)
            states = [try_execute(migration, *last_statements), try_execute(migration, "COMMIT"), insertion.result(30)]
            assert set(states) <= {None, "40001", "40P01"}, states
            writer.execute(INSERT)
            numbers = [number for number, in writer.execute("SELECT number FROM invoices ORDER BY 1")]
            if len(set(numbers)) != len(numbers):
                violations.append(f"{name}: the invoices have the numbers {numbers}; the SQLSTATEs were {states}")
    return violations


support.run_reproduction(reproduce)
