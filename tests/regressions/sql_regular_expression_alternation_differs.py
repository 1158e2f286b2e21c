"""A group with alternatives captures the first alternative that matches instead of the longest.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, Q9 (docs/sql-types.md lists the difference under Regular expressions)
Expected: '^(EUR|EURO)(.*)$' divides 'EURO12' into EURO and 12.
Got: EUR and O12.
Cause: src/sql/functions/regular_expression.cc:317 sets RE2's longest_match, which applies to the whole match and not to groups.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE payments (id int PRIMARY KEY, reference text);
INSERT INTO payments VALUES (1, 'EURO12');
"""
CASES = [
    [
        ("SELECT regexp_match(reference, '^(EUR|EURO)(.*)$') FROM payments", ["{EURO,12}"]),
    ],
    [
        ("SELECT regexp_replace(reference, '^(EUR|EURO)(.*)$', '\\2') FROM payments", ["12"]),
    ],
]
CONTROL_CASES = [
    [
        ("SELECT regexp_match(reference, '^(EURO|EUR)(.*)$') FROM payments", ["{EURO,12}"]),
    ],
    [
        ("SELECT regexp_replace(reference, '^(EURO|EUR)(.*)$', '\\2') FROM payments", ["12"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
