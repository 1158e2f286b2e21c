"""An uncorrelated subquery with nextval() runs once per row, so the rows of one INSERT get different batch numbers.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: Q1, Q4, Q13
Expected: the subquery runs once, and all 3 rows have the same batch number.
Got: 3 batch numbers. With an estimate of 5 or more input rows the result is correct.
Cause: src/sql/planner/plan_builder.cc:260-266 plans an uncorrelated subquery below CASE or COALESCE, or of IN, as an Apply.
  Its result is cached only if the estimated row count is at least 5 (plan_assembler.cc:383).
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE payments (id int PRIMARY KEY, batch_number bigint);
CREATE SEQUENCE numbers;
"""
CASES = [
    [
        ("INSERT INTO payments SELECT id, CASE WHEN id > 0 THEN (SELECT nextval('numbers')) END FROM (VALUES (1), (2), (3)) "
         "input (id)",
         "INSERT 0 3"),
        ("SELECT count(DISTINCT batch_number) FROM payments", ["1"]),
    ],
    [
        ("SELECT setval('numbers', 10)", ["10"]),
        ("SELECT id IN (SELECT nextval('numbers')) FROM (VALUES (11), (12), (13)) input (id)", ["t", "f", "f"]),
    ],
]
CONTROL_CASES = [
    [
        ("INSERT INTO payments SELECT id, CASE WHEN id > 0 THEN (SELECT nextval('numbers')) END FROM (VALUES (1), (2), (3), "
         "(4), (5)) input (id)",
         "INSERT 0 5"),
        ("SELECT count(DISTINCT batch_number) FROM payments", ["1"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
