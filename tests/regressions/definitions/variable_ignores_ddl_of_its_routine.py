"""A migration's DO block that alters a table and then reads it into a %ROWTYPE variable stores wrong balances, without any other session.

Severity: loss
Trigger: plain use
Promise: docs/functions.md lists %ROWTYPE as supported, and no such difference from PostgreSQL
Expected: the results of PostgreSQL. An error of the block that changes nothing would also be right.
Got: a balance of 5001 instead of 101, one of 2 instead of 1.5, and another enum label than the variable denoted.
Cause: Interpreter::Declare() (src/sql/routine/interpreter.cc:183) resolves a variable's type once, and rows are assigned to its fields by
  position. row_variable_gets_wrong_columns_after_ddl.py has the same cause, but a check that compares only committed
  catalog versions, or that forbids moving the snapshot, does not cover the routine's own DDL.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import design_support
import support

SCHEMA = """
CREATE TYPE state AS ENUM ('open', 'closed');
CREATE TABLE accounts (id int PRIMARY KEY, branch int, balance int, credit_limit int, state state);
INSERT INTO accounts VALUES (1, 7, 100, 5000, 'open');
"""
ROW_VARIABLE = "account accounts%ROWTYPE"
# The declaration, the DDL, the statements after it, a column, and its expected value.
CASES = [
    (ROW_VARIABLE, "ALTER TABLE accounts DROP COLUMN branch, DROP COLUMN state",
     "SELECT * INTO account FROM accounts; UPDATE accounts SET balance = account.balance + 1", "balance", "101"),
    (ROW_VARIABLE, "ALTER TABLE accounts ALTER balance TYPE numeric(10, 1) USING balance * 0.015",
     "FOR account IN SELECT * FROM accounts LOOP UPDATE accounts SET balance = account.balance; END LOOP", "balance", "1.5"),
    ("old_state state := (SELECT state FROM accounts)", "ALTER TYPE state RENAME VALUE 'open' TO 'active'; ALTER TYPE state RENAME VALUE 'closed' TO 'open'",
     "UPDATE accounts SET state = old_state", "state", "active"),
]


def reproduce(is_control):
    violations = []
    for (declaration, ddl, statements, column, expected_value), connection, _ in design_support.iterate_cases(CASES):
        connection.execute(SCHEMA)
        query = f"SELECT {column}::text FROM accounts"
        initial_value = support.fetch_value(connection, query)
        block = f"DECLARE {declaration}; BEGIN {statements}; END"
        body = f"BEGIN {ddl}; {block}; END" if is_control else f"DECLARE {declaration}; BEGIN {ddl}; {statements}; END"
        if design_support.run_statements(connection, [f"DO $$ {body} $$"]) is not None:
            expected_value = initial_value
        value = support.fetch_value(connection, query)
        if value != expected_value:
            violations.append(f"{body}: {column} is {value}, expected {expected_value}")
    return violations


support.run_reproduction(reproduce)
