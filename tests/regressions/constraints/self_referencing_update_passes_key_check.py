"""An UPDATE of all keys of a self-referencing table succeeds where PostgreSQL gives 23503.

Severity: wrong
Trigger: plain use
Promise: D11, Q1
Expected: 23503, as in PostgreSQL 15.
Got: the statement succeeds, and its rows satisfy the key. 8 of 500 random schemas differ from PostgreSQL; one of them is a DELETE.
Cause: PostgreSQL checks the unchanged reference of a row that its transaction has written, before a later row's action.
Repeats: 1 of 1 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, parent_id int REFERENCES accounts ON UPDATE SET DEFAULT);
BEGIN;
INSERT INTO accounts VALUES (1, 2), (2, 2), (3, 3);
"""
CASES = [[("UPDATE accounts SET id = id + 10", "ERROR 23503")]]
CONTROL_CASES = [[("UPDATE accounts SET id = id + 10 WHERE id = 1", "UPDATE 1")]]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
