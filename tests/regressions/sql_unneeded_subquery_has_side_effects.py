"""An uncorrelated subquery with a side effect runs although no row needs its value, so setval() resets a sequence.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1 (docs/sql.md lists the difference under Errors)
Expected: no row reaches the subquery, so the sequence continues with 101 and 102.
Got: it continues with 2 each time, a value that was drawn before.
Cause: src/sql/planner/plan_builder.cc:233-262 makes the subquery an initial step, and src/sql/executor/execution.cc:105 runs
  all initial steps before the statement. PostgreSQL runs one when its value is first read.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, code text);
INSERT INTO accounts SELECT generate_series(1, 20);
CREATE SEQUENCE numbers;
SELECT max(nextval('numbers')) FROM generate_series(1, 100);
"""
CASES = [
    [
        ("SELECT (SELECT setval('numbers', 1)) FROM accounts WHERE id = -1", []),
        ("SELECT nextval('numbers')", ["101"]),
    ],
    [
        ("SELECT CASE WHEN id < 0 THEN (SELECT setval('numbers', 1)) END FROM accounts WHERE id < 3", ["NULL", "NULL"]),
        ("SELECT nextval('numbers')", ["102"]),
    ],
]
CONTROL_CASES = [
    [
        ("SELECT setval('numbers', 1) FROM accounts WHERE id = -1", []),
        ("SELECT nextval('numbers')", ["101"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
