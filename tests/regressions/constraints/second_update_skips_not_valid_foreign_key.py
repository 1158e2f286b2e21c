"""A transaction's second update of a row succeeds although the row violates a NOT VALID foreign key.

Severity: wrong
Trigger: rare use
Promise: Q1
Expected: 23503, as in PostgreSQL 15, which checks an unchanged reference if the transaction has written the old row version.
Got: the update succeeds. It stores no new violation.
Cause: an update checked a foreign key only if it changed the key's columns (src/sql/planner/foreign_keys.cc).
"""

import support
from sql_support import check_cases

SETUP = """CREATE TABLE accounts (id int PRIMARY KEY);
    CREATE TABLE entries (id int PRIMARY KEY, account_id int, amount int);
    INSERT INTO entries VALUES (1, 7, 0);
    ALTER TABLE entries ADD FOREIGN KEY (account_id) REFERENCES accounts NOT VALID;
    CREATE TABLE events (id int PRIMARY KEY, account_id int) PARTITION BY RANGE (id);
    CREATE TABLE old_events PARTITION OF events FOR VALUES FROM (0) TO (10);
    CREATE TABLE new_events PARTITION OF events DEFAULT;
    INSERT INTO events VALUES (1, 7), (11, 7);
    ALTER TABLE old_events ADD FOREIGN KEY (account_id) REFERENCES accounts NOT VALID"""
UPDATE = "UPDATE entries SET amount = amount + 1"
UPSERT = "INSERT INTO entries VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = 5"
# The last step of each case is the trigger.
CASES = [[(UPDATE, "UPDATE 1"), (UPDATE, "ERROR 23503")],
         [(UPSERT, "INSERT 0 1"), (UPSERT, "ERROR 23503")],
         [(f"SAVEPOINT s; {UPDATE}; ROLLBACK TO s; {UPDATE}", "UPDATE 1"), ("UPDATE entries SET id = 2", "ERROR 23503")],
         [("UPDATE events SET id = 2 WHERE id = 1", "UPDATE 1")],
         [("UPDATE events SET id = 2 WHERE id = 11", "ERROR 23503")]]


def reproduce(is_control):
    return check_cases(SETUP, [[("BEGIN", "BEGIN"), *(steps[:-1] if is_control else steps), ("ROLLBACK", "ROLLBACK")] for steps in CASES])


support.run_reproduction(reproduce)
