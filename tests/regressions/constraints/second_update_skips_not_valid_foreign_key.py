"""A transaction's second update of a row succeeds although the row violates a NOT VALID foreign key.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: Q1. docs/sql.md lists the difference.
Expected: 23503, as in PostgreSQL 15, which checks an unchanged reference if the transaction has written the old row version.
Got: the update succeeds. It stores no new violation.
Cause: an update checks a foreign key only if it changes the key's columns (src/sql/planner/foreign_keys.cc).
"""

import support
from sql_support import check_cases

SETUP = """CREATE TABLE accounts (id int PRIMARY KEY);
    CREATE TABLE entries (id int PRIMARY KEY, account_id int, amount int);
    INSERT INTO entries VALUES (1, 7, 0);
    ALTER TABLE entries ADD FOREIGN KEY (account_id) REFERENCES accounts NOT VALID"""
UPDATE = "UPDATE entries SET amount = amount + 1"


def reproduce(is_control):
    second_update = [] if is_control else [(UPDATE, "ERROR 23503")]
    return check_cases(SETUP, [[("BEGIN", "BEGIN"), (UPDATE, "UPDATE 1"), *second_update, ("ROLLBACK", "ROLLBACK")]])


support.run_reproduction(reproduce)
