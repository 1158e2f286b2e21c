"""A CASE that reads a column runs the subquery of an untaken branch in an index key or a FULL JOIN condition.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: the sequence does not advance.
Got: it advances.
Cause: a look-up key and a join's condition have no guard, so their subqueries ran before the statement.
Repeats: 1 of 1 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2); CREATE SEQUENCE numbers"
QUERY = """
SELECT count(target.id) FROM accounts source JOIN accounts target
ON target.id = CASE WHEN source.id {} 0 THEN (SELECT nextval('numbers')) ELSE source.id END
"""


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [[
        (QUERY.format(">" if is_control else "<"), ["2"]),
        ("SELECT nextval('numbers')", ["2" if is_control else "1"]),
    ]])


support.run_reproduction(reproduce)
