"""Beside a join or a set operation, a modifying WITH query runs as a whole, and changes other rows than in PostgreSQL.

Open: see the known issues in README.md.
Severity: wrong, in an order that PostgreSQL documents as unpredictable
Trigger: plain use
Promise: Q1
Expected: the result of PostgreSQL 15.
Got: the WITH query updates every row.
Cause: CanInterleaveRows() in src/sql/planner/modification_order.cc excludes these forms.
"""

import sql_support
import support

SETUP = """
CREATE TABLE jobs (id int PRIMARY KEY, amount int);
CREATE TABLE requests (id int);
INSERT INTO jobs VALUES (1, 0), (2, 0), (3, 0);
INSERT INTO requests VALUES (4), (3), (2), (1);
"""
STATEMENT = "WITH updated AS (UPDATE jobs SET amount = 7 RETURNING id) UPDATE jobs SET amount = 9 {} EXISTS (TABLE updated)"


def reproduce(is_control):
    clause = "WHERE" if is_control else "FROM requests WHERE requests.id = jobs.id AND"
    return sql_support.check_cases(SETUP, [[(STATEMENT.format(clause), "UPDATE 2")]])


support.run_reproduction(reproduce)
