"""json[b]_to_record reads "30" into a column of type interval day as 30 seconds, which are truncated, so zero is stored.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: Q9, Q11
Expected: 30 days.
Got: 00:00:00.
Cause: src/sql/binder/bind_record_function.cc:82 casts the extracted text, so the fields apply only after parsing. Only a
  literal is parsed with them (src/sql/expression/coercion.cc:123).
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE loans (id int PRIMARY KEY, term interval day);
"""
CASES = [
    [
        ("INSERT INTO loans SELECT * FROM jsonb_to_record('{\"id\": 1, \"term\": \"30\"}') AS input (id int, term interval "
         "day)",
         "INSERT 0 1"),
        ("SELECT term FROM loans", ["30 days"]),
    ],
]
CONTROL_CASES = [
    [
        ("INSERT INTO loans SELECT * FROM jsonb_to_record('{\"id\": 1, \"term\": \"30 days\"}') AS input (id int, term "
         "interval day)",
         "INSERT 0 1"),
        ("SELECT term FROM loans", ["30 days"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
