"""A join with a DISTINCT ON subquery shows two different rows for one key, although the subquery has one row per key.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, Q4, Q13
Expected: the payments of 10 accounts join 10 cards, whichever card wins each tie.
Got: more than 10 cards: the first payments of an account join one card, and the later payments another.
Cause: src/sql/planner/join_nodes.cc:65,231 plans the right side twice, for look-ups and for a scan, and the plans order ties
  differently. src/sql/executor/adaptive_join_operator.cc:78 switches between them within the result. CanPlanTwice
  (analysis.cc:129) checks only the size of the tree.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE cards (id int PRIMARY KEY, account_id int, number int, priority int);
CREATE INDEX ON cards (account_id, number);
INSERT INTO cards SELECT i, i % 3000, 100000 - i, 0 FROM generate_series(1, 9000) i;
CREATE TABLE payments (id int PRIMARY KEY, account_id int);
INSERT INTO payments SELECT i, i % 10 FROM generate_series(1, 20000) i;
"""
CASES = [
    [
        ("SELECT count(DISTINCT card.id) FROM payments LEFT JOIN (SELECT DISTINCT ON (account_id) account_id, id FROM cards "
         "ORDER BY account_id, priority DESC) card USING (account_id)",
         ["10"]),
    ],
]
CONTROL_CASES = [
    [
        ("SELECT count(DISTINCT card.id) FROM payments LEFT JOIN (SELECT DISTINCT ON (account_id) account_id, id FROM cards "
         "ORDER BY account_id, priority DESC, id) card USING (account_id)",
         ["10"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
