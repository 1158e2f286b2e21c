"""A function or procedure that waits for ALTER TYPE ... RENAME VALUE stores its argument's old label, which no longer exists, at the default level too.

Severity: loss
Trigger: plain use
Promise: D17, D4, Q1, O17
Expected: as in PostgreSQL 15, the row has the new label, or the call fails. A plain INSERT with a parameter does that.
Got: the call commits, and the row reads as 'paid' although it equals 'settled'. `cluster verify` exits with 1.
Cause: an enum value holds its label's text. A call names no table, so the first query of its body may wait for the DDL and move to the
    new catalog (src/coordinator/session/query/query_execution.cc:412), after the arguments have been computed. FinishParameters() converts
    only the client's parameters. The variables of variable_ignores_ddl_of_its_routine have the same mistake, but SQL functions
    declare none. At READ COMMITTED, so do the rows of a running FOR loop.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements

SCHEMA = """DROP TYPE IF EXISTS status CASCADE; DROP TABLE IF EXISTS payments;
    CREATE TYPE status AS ENUM ('new', 'paid');
    CREATE TABLE payments (id int PRIMARY KEY, state status);
    CREATE FUNCTION add_with_sql(value status) RETURNS void LANGUAGE sql AS 'INSERT INTO payments VALUES (1, value)';
    CREATE PROCEDURE add_with_plpgsql(value status) LANGUAGE plpgsql AS 'BEGIN INSERT INTO payments VALUES (1, value); END'"""
CALLS = [
    ["SELECT add_with_sql('paid')"],
    ["BEGIN", "CALL add_with_plpgsql('paid')", "COMMIT"],
    ["BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT add_with_sql('paid')", "COMMIT"],
]


def reproduce(is_control):
    violations = []
    with open_sessions() as (cluster, migration, writer):
        for statements in CALLS:
            migration.execute(SCHEMA)
            if is_control:
                execute_each(writer, *statements)
            execute_each(migration, "BEGIN", "ALTER TYPE status RENAME VALUE 'paid' TO 'settled'")
            call = start_statements(writer, *([] if is_control else statements))
            migration.execute("COMMIT")
            state = call.result(30)
            writer.execute("ROLLBACK")
            assert state in (None, "40001", "22P02"), state
            labels = [label for label, in writer.execute("SELECT state::text FROM payments")]
            if labels != (["settled"] if state is None else []):
                violations.append(f"{statements} gave SQLSTATE {state}, and stored {labels}")
        verification = cluster.run_command("verify", check=False)
        if verification.returncode != 0:
            violations.append(f"cluster verify exited with {verification.returncode}: {verification.stdout.splitlines()[0]}")
    return violations


support.run_reproduction(reproduce)
