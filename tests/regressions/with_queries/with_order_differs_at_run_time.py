"""WITH queries that change the same row can give another result than in PostgreSQL.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: the results of PostgreSQL 15, whose manual leaves the order of such queries unspecified.
Got: a DELETE that only an untaken branch reads runs first, and FOR UPDATE returns a row that an earlier query has updated.
Cause: OrderModifications() in src/sql/planner/modification_order.cc orders the queries statically, and LockKeyOperator
in src/sql/executor/write_operators.cc omits only the rows that the command has deleted.
Repeats: 1 of 1 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = "CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 10), (2, 10)"
REPLACEMENT = """
WITH removed AS (DELETE FROM prices WHERE id = 1 RETURNING id),
    added AS (INSERT INTO prices VALUES (1, 20) ON CONFLICT DO NOTHING RETURNING id)
SELECT CASE WHEN amount {} 0 THEN (SELECT id FROM removed) END, (SELECT id FROM added) FROM prices WHERE id = 2
"""
CASES = [
    [(REPLACEMENT.format("<"), ["NULL|NULL"])],
    [("""WITH changed AS (UPDATE prices SET amount = 30 WHERE id = 2 RETURNING id)
         SELECT id FROM prices WHERE id = 2 AND EXISTS (SELECT FROM changed) FOR UPDATE""", [])],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [[(REPLACEMENT.format(">"), ["1|1"])]] if is_control else CASES)


support.run_reproduction(reproduce)
