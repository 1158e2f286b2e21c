"""A view with a timestamptz literal gives a different total to a reader in another time zone.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: Q1, D13
Expected: 300 in every session, because CREATE VIEW fixes the literal's instant. The literal 'now' is fixed too.
Got: 100 with TimeZone = 'Asia/Tokyo'; 'now' is the time of each read.
Cause: a view is stored as text, which src/sql/binder/bind_from.cc:243 parses on each use, and
  src/sql/expression/coercion.cc:151 converts a literal that depends on settings with the settings of the executing session.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
SET TimeZone = 'UTC';
CREATE TABLE entries (id int PRIMARY KEY, booked_at timestamptz, amount int);
INSERT INTO entries VALUES (1, '2024-01-15 12:00+00', 100), (2, '2024-01-31 20:00+00', 200);
"""
CASES = [
    [
        ("CREATE VIEW january AS SELECT sum(amount) FROM entries WHERE booked_at < '2024-02-01'", "CREATE VIEW"),
        ("SET TimeZone = 'Asia/Tokyo'", "SET"),
        ("SELECT * FROM january", ["300"]),
    ],
    [
        ("CREATE VIEW creation AS SELECT 'now'::timestamptz AS created_at", "CREATE VIEW"),
        ("SELECT created_at < now() FROM creation", ["t"]),
    ],
]
CONTROL_CASES = [
    [
        ("CREATE VIEW january AS SELECT sum(amount) FROM entries WHERE booked_at < '2024-02-01 00:00+00'", "CREATE VIEW"),
        ("SET TimeZone = 'Asia/Tokyo'", "SET"),
        ("SELECT * FROM january", ["300"]),
    ],
]


def reproduce(is_control):
    return sql_support.check_cases(SETUP, CONTROL_CASES if is_control else CASES)


support.run_reproduction(reproduce)
