"""An UPDATE of all keys of a self-referencing table succeeds where PostgreSQL gives 23503.

Severity: wrong
Trigger: plain use
Promise: D11, Q1
Expected: either outcome. The manual of PostgreSQL 15 (5.4.5) does not say when a reference is
    checked among the actions of a statement, only that those "do not excuse you from observing any
    constraints".
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, parent_id int REFERENCES accounts ON UPDATE SET DEFAULT);
BEGIN;
INSERT INTO accounts VALUES (1, 2), (2, 2), (3, 3);
"""
CASES = [[("UPDATE accounts SET id = id + 10", "ERROR 23503", "UPDATE 3"),
          ("SELECT count(parent_id) FROM accounts", "ERROR 25P02", ["0"])]]
CONTROL_CASES = [[("UPDATE accounts SET id = id + 10 WHERE id = 1", "UPDATE 1")]]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
