"""Beside a join or a set operation, a modifying WITH query runs as a whole, and changes other rows than in PostgreSQL.

Severity: wrong, in an order that PostgreSQL documents as unpredictable
Trigger: plain use
Promise: Q1
Expected: one of the outcomes that the manual of PostgreSQL 15 allows (7.8.4): "the order in which
    the specified updates actually happen is unpredictable", and of two changes of a row, "only one
    of the modifications takes place".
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
    return sql_support.check_cases(SETUP, [[
        (STATEMENT.format(clause), "UPDATE 2", "UPDATE 1", "UPDATE 0"),
        ("SELECT sum(amount) FROM jobs", ["25"], ["23"], ["21"])]])


support.run_reproduction(reproduce)
