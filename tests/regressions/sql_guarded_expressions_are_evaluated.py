"""A query fails with a division by zero on a row that its FILTER, CASE or OR excludes.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, Q4, Q5
Expected: results without an error.
Got: 22012 from each of five queries.
Cause: src/sql/planner/aggregate_nodes.cc:267 computes the arguments of a window aggregate without its FILTER, and line 101
  does so for a volatile FILTER. plan_builder.cc:270-282 gives a subquery no guard below OR, after a volatile condition, or
  in a simple CASE with a computed operand.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, total int, entry_count int);
INSERT INTO accounts VALUES (1, 10, 2);
"""
CASES = [
    [
        ("INSERT INTO accounts VALUES (2, 0, 0)", "INSERT 0 1"),
    ],
    [
        ("SELECT sum(total / entry_count) FILTER (WHERE entry_count > 0) OVER () FROM accounts", ["5", "5"]),
    ],
    [
        ("SELECT sum(total / entry_count) FILTER (WHERE entry_count > 0 AND random() < 2) FROM accounts", ["5"]),
    ],
    [
        ("SELECT count(*) FROM accounts WHERE entry_count = 0 OR (SELECT total / entry_count) > 0", ["2"]),
    ],
    [
        ("SELECT CASE entry_count + 0 WHEN 0 THEN 0 WHEN 1 THEN total ELSE (SELECT total / entry_count) END FROM accounts "
         "ORDER BY id",
         ["5", "0"]),
    ],
    [
        ("SELECT CASE WHEN entry_count = 0 AND random() < 2 THEN 0 ELSE (SELECT total / entry_count) END FROM accounts ORDER "
         "BY id",
         ["5", "0"]),
    ],
]
CONTROL_CASES = [
    [
        ("SELECT sum(total / entry_count) FILTER (WHERE entry_count > 0) OVER () FROM accounts", ["5"]),
    ],
    [
        ("SELECT sum(total / entry_count) FILTER (WHERE entry_count > 0 AND random() < 2) FROM accounts", ["5"]),
    ],
    [
        ("SELECT count(*) FROM accounts WHERE entry_count = 0 OR (SELECT total / entry_count) > 0", ["1"]),
    ],
    [
        ("SELECT CASE entry_count + 0 WHEN 0 THEN 0 WHEN 1 THEN total ELSE (SELECT total / entry_count) END FROM accounts "
         "ORDER BY id",
         ["5"]),
    ],
    [
        ("SELECT CASE WHEN entry_count = 0 AND random() < 2 THEN 0 ELSE (SELECT total / entry_count) END FROM accounts ORDER "
         "BY id",
         ["5"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
