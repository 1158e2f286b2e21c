"""A WITH query with a volatile function is evaluated several times, so one of its rows shows different values in one statement.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, Q4, Q13
Expected: 3 joined rows have 3 tokens; two readers of one WITH query agree for all 20 accounts.
Got: 20 tokens; the readers agree for 0 accounts.
Cause: HasSideEffects (src/sql/planner/analysis.cc:146) does not enter subqueries, so normalization.cc:58 inlines the query and
  join_nodes.cc:51 evaluates it for each look-up. plan_builder.cc:305 builds a correlated WITH query once per reader, even
  if it is volatile or MATERIALIZED.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, code text);
INSERT INTO accounts SELECT generate_series(1, 20);
CREATE SEQUENCE numbers;
"""
CASES = [
    [
        ("WITH tokens AS (SELECT id, (SELECT gen_random_uuid() WHERE id > 0) AS token FROM accounts) SELECT count(DISTINCT "
         "token) FROM accounts LEFT JOIN tokens ON tokens.id = 1 + accounts.id % 3",
         ["3"]),
    ],
    [
        ("SELECT count(*) FROM accounts WHERE (WITH drawn AS MATERIALIZED (SELECT nextval('numbers') + id AS number) SELECT "
         "first.number = second.number FROM drawn AS first, drawn AS second)",
         ["20"]),
    ],
]
CONTROL_CASES = [
    [
        ("WITH tokens AS (SELECT id, gen_random_uuid() AS token FROM accounts) SELECT count(DISTINCT token) FROM accounts "
         "LEFT JOIN tokens ON tokens.id = 1 + accounts.id % 3",
         ["3"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
