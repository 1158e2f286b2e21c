"""A statement that deletes a parent in WITH and inserts a child of it reports INSERT 0 1, but the cascade has deleted the new row.

Severity: wrong
Trigger: plain use
Promise: D11, Q1, Q6
Expected: 23503, and the account stays, as on PostgreSQL 15.
Got: INSERT 0 1, and the statement commits without the closing entry.
Cause: src/sql/planner/foreign_keys.cc (BuildSteps) runs all referential actions before the checks of new references, which
    then skip the deleted row. PostgreSQL fires triggers in the order of the row changes, so the insert's check is first.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE entries (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE {action}, amount int);
INSERT INTO accounts VALUES (1);
"""
CASE = [
    ("WITH closed AS (DELETE FROM accounts WHERE id = 1) INSERT INTO entries VALUES (1, 1, -100)", "ERROR 23503"),
    ("SELECT count(*) FROM accounts", ["1"]),
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP.format(action="NO ACTION" if is_control else "CASCADE"), [CASE])


support.run_reproduction(reproduce)
