"""With a constant among the keys of ROLLUP, equal constants in other outputs become NULL in the total row, and so does the total.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, Q5
Expected: the total row has the sum 30, and the label 'all'.
Got: NULL for both.
Cause: src/sql/binder/bind_grouping.cc:189-192 replaces every subexpression that equals a key of the grouping sets, even a
  constant. PostgreSQL replaces a constant only where it is the output column that GROUP BY names.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE entries (id int PRIMARY KEY, region text, amount int);
INSERT INTO entries VALUES (1, 'north', 10), (2, 'north', 20);
"""
CASES = [
    [
        ("SELECT 1 AS ledger, round(sum(amount), 1) FROM entries GROUP BY ROLLUP (ledger) ORDER BY 1", ["1|30.0", "NULL|30.0"]),
    ],
    [
        ("SELECT label FROM (SELECT 'all'::text AS ledger, coalesce(region, 'all') AS label FROM entries GROUP BY ROLLUP "
         "(ledger, region)) report ORDER BY 1",
         ["all", "all", "north"]),
    ],
]
CONTROL_CASES = [
    [
        ("SELECT 7 AS ledger, round(sum(amount), 1) FROM entries GROUP BY ROLLUP (ledger) ORDER BY 1", ["7|30.0", "NULL|30.0"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
