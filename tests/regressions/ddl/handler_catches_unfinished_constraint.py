"""A function's exception handler catches the violation of a constraint whose online build then fails, so an acknowledged payment is not stored.

Severity: loss
Trigger: rare use
Promise: D3, D8; locks.md: "An unfinished constraint never changes what a writer stores".
Expected: the payment is stored, or its call gets an error. In PostgreSQL the call waits for the statement, and then stores the payment.
Got: the call succeeds, the DDL ends with 57014, and the row is missing, although the constraint that rejected it has never existed.
Cause: only ON CONFLICT (src/sql/planner/modification_nodes.cc:213) and referential actions (foreign_keys.cc:611) replace the effect of an
    unfinished member by 40001. EntryWriter::Insert(), StoredTable::CheckRow() and the reference checks raise their ordinary 23xxx, and
    a PL/pgSQL handler catches that in the server. The error needs a mark that makes a matching handler raise 40001 instead.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions, run_canceled_build, start_statements

SCHEMA = """DROP TABLE IF EXISTS payments, orders;
    CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1);
    CREATE TABLE payments (id int PRIMARY KEY, reference int, amount int, order_id int); INSERT INTO payments VALUES (1, 7, 5, 1);
    CREATE OR REPLACE FUNCTION record_payment(new_id int) RETURNS void LANGUAGE plpgsql AS $$
    BEGIN
      INSERT INTO payments VALUES (new_id, 7, -5, 2);
    EXCEPTION WHEN integrity_constraint_violation OR data_exception THEN NULL;  -- A repeated request has the same primary key.
    END $$"""
CONSTRAINTS = ["UNIQUE (reference)", "CHECK (amount > 0)", "CHECK (10 / (amount + 5) >= 0)", "FOREIGN KEY (order_id) REFERENCES orders"]


def reproduce(is_control):
    violations = []
    with open_sessions(1) as (cluster, writer):
        for constraint in CONSTRAINTS:
            writer.execute(SCHEMA)
            statement = f"ALTER TABLE payments ADD {'CHECK (id > 0)' if is_control else constraint}"
            with run_canceled_build(cluster, statement, "DELETE FROM payments WHERE id = 0") as build:
                call = start_statements(writer, "SELECT record_payment(2)", delay_s=1)
            assert build.result() == "57014", build.result()
            if call.result(30) is None and support.fetch_value(writer, "SELECT count(*) FROM payments WHERE id = 2") != 1:
                violations.append(f"ADD {constraint} was canceled, and the acknowledged payment is missing")
    return violations


support.run_reproduction(reproduce)
