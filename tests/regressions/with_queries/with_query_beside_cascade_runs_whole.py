"""Beside ON UPDATE CASCADE, a join or a set operation, a modifying WITH query runs as a whole, and changes other rows than in PostgreSQL.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: the result of PostgreSQL 15, whose manual leaves the order of changes to one row in one statement unspecified.
Got: the DELETE removes no row.
Cause: CanInterleaveRows() in src/sql/planner/modification_order.cc excludes these forms. Dividing the events of a
    cascading update could move a reference twice, and the row order of a join or a set operation depends on PostgreSQL's plan.
Repeats: every run.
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
    return sql_support.check_cases(setup, [[(STATEMENT, "DELETE 1"), ("TABLE accounts", ["12"])]])


support.run_reproduction(reproduce)
