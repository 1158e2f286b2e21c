"""DISTINCT ON, or a window, over a sorted subquery ignores that order, so "the latest entry of each account" is an older one.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, Q4, Q13 (arguably a tie under "Row order" in docs/sql.md; aggregates and LIMIT do keep a subquery's order)
Expected: the latest entries of the 50 accounts are 951 to 1000.
Got: older entries among them.
Cause: AddSort (src/sql/planner/query_nodes.cc:197) shortens plan.order to the requested prefix although it adds no sort, so
  the shards' rows are merged by account_id only.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE entries (id int PRIMARY KEY, account_id int);
INSERT INTO entries SELECT i, i % 50 FROM generate_series(1, 1000) i;
"""
CASES = [
    [
        ("SELECT min(id) FROM (SELECT DISTINCT ON (account_id) * FROM (SELECT * FROM entries ORDER BY account_id, id DESC) "
         "sorted) latest",
         ["951"]),
    ],
    [
        ("SELECT min(id) FROM (SELECT id, row_number() OVER (PARTITION BY account_id) AS position FROM (SELECT * FROM entries "
         "ORDER BY account_id, id DESC) sorted) numbered WHERE position = 1",
         ["951"]),
    ],
]
CONTROL_CASES = [
    [
        ("SELECT min(id) FROM (SELECT DISTINCT ON (account_id) * FROM (SELECT * FROM entries ORDER BY account_id, id DESC) "
         "sorted ORDER BY account_id, id DESC) latest",
         ["951"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
