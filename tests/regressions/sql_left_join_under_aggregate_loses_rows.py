"""Below an aggregate, a LEFT JOIN loses rows of its replicated left table if the right side has a volatile subquery.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, Q4, Q13
Expected: count(*) = 10: each of 10 regions has at most one account, whatever the condition gives.
Got: 0.
Cause: src/sql/planner/outer_join_split.cc:103-107 evaluates the right side twice, for an inner join and for an anti join.
  Its guard HasSideEffects (analysis.cc:146) does not enter subqueries, so the two evaluations can differ.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, region_id int);
INSERT INTO accounts SELECT i, i FROM generate_series(1, 10) i;
CREATE SEQUENCE numbers;
"""
CASES = [
    [
        ("CREATE TABLE regions (id int PRIMARY KEY) DISTRIBUTE BY REPLICATION", "CREATE TABLE"),
        ("INSERT INTO regions SELECT generate_series(1, 10)", "INSERT 0 10"),
        ("SELECT count(*) FROM regions LEFT JOIN accounts ON region_id = regions.id AND (SELECT nextval('numbers') WHERE "
         "accounts.id > 0) > 10",
         ["10"]),
    ],
]
CONTROL_CASES = [
    [
        ("CREATE TABLE regions (id int PRIMARY KEY)", "CREATE TABLE"),
        ("INSERT INTO regions SELECT generate_series(1, 10)", "INSERT 0 10"),
        ("SELECT count(*) FROM regions LEFT JOIN accounts ON region_id = regions.id AND (SELECT nextval('numbers') WHERE "
         "accounts.id > 0) > 10",
         ["10"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
