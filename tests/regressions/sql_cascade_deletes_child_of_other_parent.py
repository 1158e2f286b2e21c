"""A statement that deletes a parent and gives its key to another parent also deletes the children of that other parent.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: D11, Q6, Q1
Expected: entry 10 is deleted with account 1, and entry 20 follows account 2 to the ID 1.
Got: entry 20 is deleted too, without an error.
Cause: src/sql/planner/foreign_keys.cc:135,208 keeps one queue per key and action, and runs the queues in the order of their
  creation, not of the changes. An earlier UPDATE in the statement makes all update cascades precede the delete cascade.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE entries (id int PRIMARY KEY, account_id int REFERENCES accounts ON UPDATE CASCADE ON DELETE CASCADE);
INSERT INTO accounts VALUES (1), (2), (3);
INSERT INTO entries VALUES (10, 1), (20, 2), (30, 3);
"""
CASES = [
    [
        ("WITH moved AS (UPDATE accounts SET id = 300 WHERE id = 3 RETURNING id), removed AS (DELETE FROM accounts USING "
         "moved WHERE accounts.id = 1 RETURNING accounts.id) UPDATE accounts SET id = removed.id FROM removed WHERE "
         "accounts.id = 2",
         "UPDATE 1"),
        ("SELECT * FROM entries ORDER BY id", ["20|1", "30|300"]),
    ],
]
CONTROL_CASES = [
    [
        ("UPDATE accounts SET id = 300 WHERE id = 3", "UPDATE 1"),
        ("WITH removed AS (DELETE FROM accounts WHERE id = 1 RETURNING id) UPDATE accounts SET id = removed.id FROM removed "
         "WHERE accounts.id = 2",
         "UPDATE 1"),
        ("SELECT * FROM entries ORDER BY id", ["20|1", "30|300"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
