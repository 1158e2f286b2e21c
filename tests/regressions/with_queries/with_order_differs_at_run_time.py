"""WITH queries that change the same row can give another result than in PostgreSQL.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: one of the outcomes that the manual of PostgreSQL 15 allows (7.8.4): "the order in which
    the specified updates actually happen is unpredictable". The sub-statements "cannot 'see' one
    another's effects", although the locking clause of PostgreSQL does.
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
    [(REPLACEMENT.format("<"), ["NULL|NULL"], ["NULL|1"])],
    [("""WITH changed AS (UPDATE prices SET amount = 30 WHERE id = 2 RETURNING id)
         SELECT id FROM prices WHERE id = 2 AND EXISTS (SELECT FROM changed) FOR UPDATE""", ["2"])],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, [[(REPLACEMENT.format(">"), ["1|1"])]] if is_control else CASES)


support.run_reproduction(reproduce)
