"""Three uncommon statements give another result or SQLSTATE than PostgreSQL. Each case is independent of the others.

Severity: wrong
Trigger: plain use
Promise: Q1, Q9, Q11, D11
Expected: the results in CASES.
Got: a different result in each case.
Cause: in the order of CASES, below src/sql: parser/convert_query.cc (subquery keys match only whole
    outputs before a star);
    types/comparison.cc (records of different field types compare).
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE rates (rate numeric PRIMARY KEY);
CREATE TABLE loans (id int PRIMARY KEY, rate numeric REFERENCES rates ON UPDATE CASCADE, narrow real, wide float8);
INSERT INTO rates VALUES (1.0);
INSERT INTO loans VALUES (1, 1.0, 0.1, 7), (2, 1.0, 0.5, 7);
CREATE SEQUENCE numbers;
"""
CASES = [
    [
        ("SELECT (SELECT -id) + 1 FROM (SELECT id FROM loans) source GROUP BY (SELECT -id) ORDER BY 1", ["-1", "0"]),
    ],
    [
        ("SELECT DISTINCT *, (SELECT -id) FROM (SELECT id FROM loans) source ORDER BY (SELECT -id)", ["2|-2", "1|-1"]),
    ],
    [
        ("SELECT (id, id) FROM loans EXCEPT SELECT (id, id::numeric) FROM loans", "ERROR 42804"),
    ],
]
CONTROL_CASES = [
    [
        ("UPDATE rates SET rate = 2.000", "UPDATE 1"),
        ("SELECT rate FROM loans", ["2.000", "2.000"]),
    ],
    [
        ("SELECT id FROM loans WHERE narrow IN ('0.1', 7)", ["1"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
