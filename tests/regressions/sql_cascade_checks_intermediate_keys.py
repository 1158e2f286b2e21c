"""A valid UPDATE fails with 23503 if ON UPDATE CASCADE changes one row twice, or changes a row that the statement has changed.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: D11, Q1
Expected: the account's new ID reaches both columns of routes and transfers; the tree is renumbered.
Got: 23503 from both statements.
Cause: src/sql/planner/foreign_keys.cc:109,130 queues key values, not rows. BuildAction (line 350) applies (1,1)->(100,1) and
  (100,1)->(100,100) in one command, so the second misses the row; BuildKeyLock (line 254) checks a key that no row has any more.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE routes (source_id int REFERENCES accounts ON UPDATE CASCADE, target_id int REFERENCES accounts ON UPDATE CASCADE,
                     PRIMARY KEY (source_id, target_id));
CREATE TABLE transfers (id int PRIMARY KEY, source_id int, target_id int,
                        FOREIGN KEY (source_id, target_id) REFERENCES routes ON UPDATE CASCADE);
INSERT INTO accounts VALUES (1), (2);
INSERT INTO routes VALUES (1, 1), (1, 2);
INSERT INTO transfers VALUES (1, 1, 1), (2, 1, 2);
CREATE TABLE tree (id int PRIMARY KEY, parent_id int REFERENCES tree ON UPDATE CASCADE);
INSERT INTO tree VALUES (1, NULL), (2, 1), (3, 2);
"""
CASES = [
    [
        ("UPDATE accounts SET id = 100 WHERE id = 1", "UPDATE 1"),
        ("SELECT * FROM transfers ORDER BY id", ["1|100|100", "2|100|2"]),
    ],
    [
        ("UPDATE tree SET id = id + 10, parent_id = 1", "UPDATE 3"),
        ("SELECT * FROM tree ORDER BY id", ["11|11", "12|11", "13|11"]),
    ],
]
CONTROL_CASES = [
    [
        ("UPDATE accounts SET id = 200 WHERE id = 2", "UPDATE 1"),
        ("SELECT * FROM transfers ORDER BY id", ["1|1|1", "2|1|200"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
