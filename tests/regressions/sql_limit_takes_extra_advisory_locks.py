"""WHERE pg_try_advisory_lock(id) LIMIT 1 returns one row but locks more, and the session never learns of the other locks.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, G25
Expected: 1 lock. PostgreSQL's manual does not guarantee that, but its scan stops at the first match.
Got: 2 locks.
Cause: src/sql/executor/row_operators.cc:84 evaluates a volatile condition for the whole input batch, which exceeds the row
  count hint (remote_operators.cc:30, fragment.cc:101). Only ProjectOperator stops at the hint.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE jobs (id int PRIMARY KEY);
INSERT INTO jobs SELECT generate_series(1, 100);
"""
CASES = [
    [
        ("SELECT 'claimed' FROM jobs WHERE pg_try_advisory_lock(id) LIMIT 1", ["claimed"]),
        ("SELECT count(*) FROM jobs WHERE pg_advisory_unlock(id)", ["1"]),
    ],
]
CONTROL_CASES = [
    [
        ("SELECT 'claimed' FROM (SELECT id FROM jobs LIMIT 1) job WHERE pg_try_advisory_lock(id)", ["claimed"]),
        ("SELECT count(*) FROM jobs WHERE pg_advisory_unlock(id)", ["1"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
