"""Beside ON UPDATE CASCADE, a join or a set operation, a modifying WITH query runs as a whole, and changes other rows than in PostgreSQL.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: one of the outcomes that the manual of PostgreSQL 15 allows (7.8.4): "the order in which
    the specified updates actually happen is unpredictable", and of two changes of a row, "only one
    of the modifications takes place".
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE cards (account_id int REFERENCES accounts ON UPDATE {action});
INSERT INTO accounts VALUES (1), (2);
"""
STATEMENT = """WITH moved AS (UPDATE accounts SET id = id + 10 RETURNING id)
    DELETE FROM accounts WHERE id = 1 OR NOT EXISTS (TABLE moved)"""


def reproduce(is_control):
    setup = SETUP.format(action="SET NULL" if is_control else "CASCADE")
    return sql_support.check_cases(setup, [[(STATEMENT, "DELETE 1", "DELETE 0"), ("TABLE accounts ORDER BY id", ["12"], ["11", "12"])]])


support.run_reproduction(reproduce)
