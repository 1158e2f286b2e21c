"""When ON UPDATE CASCADE changes a composite key twice, a row that references it is committed with another parent's key.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: D11, Q1
Expected: after all account IDs decrease by 1, the transfer on route (1,2) is on route (0,1).
Got: UPDATE 3 without an error, and the transfer is on route (0,2), formerly (1,3): it has another target account.
Cause: the two keys of routes queue (1,2)->(0,2) and then (0,2)->(0,1) in one queue (src/sql/planner/foreign_keys.cc:130-146).
  BuildAction (line 350) applies the whole queue in one command, which does not see its own writes, so the second change
  misses the transfer. The checks pass because another route now has the key (0,2).
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY) DISTRIBUTE BY REPLICATION;
CREATE TABLE routes (source_id int REFERENCES accounts ON UPDATE CASCADE, target_id int REFERENCES accounts ON UPDATE CASCADE,
                     PRIMARY KEY (source_id, target_id));
CREATE TABLE transfers (id int PRIMARY KEY, source_id int, target_id int,
                        FOREIGN KEY (source_id, target_id) REFERENCES routes ON UPDATE CASCADE);
INSERT INTO accounts VALUES (1), (2), (3);
INSERT INTO routes VALUES (1, 2), (1, 3);
INSERT INTO transfers VALUES (1, 1, 2);
"""
CASES = [
    [
        ("UPDATE accounts SET id = id - 1", "UPDATE 3"),
        ("SELECT source_id, target_id FROM transfers", ["0|1"]),
    ],
]
CONTROL_CASES = [
    [
        ("UPDATE accounts SET id = 0 WHERE id = 1", "UPDATE 1"),
        ("UPDATE accounts SET id = 1 WHERE id = 2", "UPDATE 1"),
        ("UPDATE accounts SET id = 2 WHERE id = 3", "UPDATE 1"),
        ("SELECT source_id, target_id FROM transfers", ["0|1"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
