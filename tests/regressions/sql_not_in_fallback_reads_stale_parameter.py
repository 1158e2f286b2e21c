"""A query with two NOT IN subqueries reports corrupted data (XX001) once the second list exceeds 256 KiB.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, Q4, Q13
Expected: 9.
Got: XX001 "malformed record of 32 bytes".
Cause: SwitchToFallback (src/sql/executor/execution.cc:131) keeps the parameter values of the abandoned plan. The first list is
  then in the error parameter of a subquery, and src/sql/functions/general_functions.cc:147 reads that array as a string.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE holds (account_id int, reason_id int);
CREATE TABLE reasons (id int PRIMARY KEY);
CREATE TABLE blocked_devices (id int PRIMARY KEY);
INSERT INTO accounts SELECT generate_series(1, 10);
INSERT INTO holds VALUES (1, 7);
INSERT INTO reasons VALUES (7);
"""
CASES = [
    [
        ("INSERT INTO blocked_devices SELECT generate_series(100, 30000)", "INSERT 0 29901"),
        ("SELECT count(*) FROM accounts WHERE id NOT IN (SELECT account_id FROM holds JOIN reasons ON reasons.id = reason_id) "
         "AND 5 NOT IN (SELECT id FROM blocked_devices)",
         ["9"]),
    ],
]
CONTROL_CASES = [
    [
        ("INSERT INTO blocked_devices SELECT generate_series(100, 1000)", "INSERT 0 901"),
        ("SELECT count(*) FROM accounts WHERE id NOT IN (SELECT account_id FROM holds JOIN reasons ON reasons.id = reason_id) "
         "AND 5 NOT IN (SELECT id FROM blocked_devices)",
         ["9"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
