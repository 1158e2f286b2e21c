"""Three uncommon statements silently give another value than PostgreSQL. The cases are
independent.

Severity: wrong
Trigger: plain use
Promise: Q1, D17
Expected: The results of PostgreSQL 15 in build_cases().
Got: After setval(start - 1) a sequence reads as unused; rows that OFFSET skips do not call
    nextval(); a view's enum literal does not follow RENAME VALUE.
Cause: In the order of the cases, below src/sql: catalog/sequence_state.cc:47 (the counter 0 means
    unused); AddSortAndDistinct() in binder/bind_ordering.cc (outputs are computed after OFFSET);
    probably UpdateEnumLiterals(), which was not read (one literal is both an enum and a text).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SETUP = """
CREATE SEQUENCE invoices START 100;
CREATE SEQUENCE numbers;
CREATE TYPE status AS ENUM ('a', 'b');
CREATE TABLE payments (id int PRIMARY KEY, status status, note text);
INSERT INTO payments VALUES (1, 'a', ''), (2, 'b', '');
"""


def build_cases(is_control):
    last_value = 98 if is_control else 99
    offset = 0 if is_control else 3
    condition = "status = 'a' OR note = 'a'" if is_control else "'a' IN (status, note)"
    return [
        [
            (f"SELECT setval('invoices', {last_value})", [str(last_value)]),
            ("SELECT last_value, is_called FROM invoices", [f"{last_value}|t"]),
        ],
        [(f"SELECT nextval('numbers') FROM generate_series(1, 5) OFFSET {offset}",
          [str(value) for value in range(offset + 1, 6)])],
        [
            (f"CREATE VIEW selected AS SELECT id FROM payments WHERE {condition}", "CREATE VIEW"),
            ("ALTER TYPE status RENAME VALUE 'a' TO 'z'", "ALTER TYPE"),
            ("TABLE selected", ["1"]),
        ],
    ]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, build_cases(is_control))


support.run_reproduction(reproduce)
