"""NULLIF of a date and a timestamp, or of a timestamp and a timestamptz, returns the type of its second operand.

Severity: wrong
Trigger: plain use
Promise: Q1, Q9
Expected: the type of the first operand, as in PostgreSQL 15, which has operators for these pairs of types.
Got: the wider type. A difference of dates is then an interval, and AT TIME ZONE converts in the opposite direction.
Cause: src/sql/expression/resolver.cc:277 converts the result, and not only the compared value, to the operand type of "=".
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
SET TIME ZONE 'UTC';
CREATE TABLE payments (id int PRIMARY KEY, due_date date, local_time timestamp, booked_at timestamptz);
INSERT INTO payments VALUES (1, '2024-01-05', '2024-01-05 12:00', '2024-01-01 00:00+00');
"""


def reproduce(is_control):
    date_cast, timestamp_cast = ("::date", "::timestamp") if is_control else ("", "")
    return sql_support.check_cases(SETUP, [[
        (f"SELECT nullif(due_date, booked_at{date_cast}) - date '2024-01-01' FROM payments", ["4"]),
        (f"SELECT nullif(local_time, booked_at{timestamp_cast}) AT TIME ZONE 'Asia/Tokyo' FROM payments",
         ["2024-01-05 03:00:00+00"]),
    ]])


support.run_reproduction(reproduce)
