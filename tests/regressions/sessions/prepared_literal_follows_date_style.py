"""A prepared statement converts its date literals again after SET DateStyle.

Severity: wrong
Trigger: rare use
Promise: Q1
Expected: as in PostgreSQL 15, '01/02/2024' stays January 2 in a statement that was prepared under MDY.
Got: February 1 after SET DateStyle = 'ISO, DMY', and 22008 for '01/13/2024'.
Cause: ReplacePlan() (src/coordinator/session/query/query_execution.cc) kept the time zone of the literals, but not their date order.
"""

import support
from sql_support import check_cases

# The expression, and its text under MDY.
LITERALS = [("date '01/02/2024'", "2024-01-02"), ("date '01/13/2024'", "2024-01-13"),
            ("timestamp '01/02/2024 10:00'", "2024-01-02 10:00:00"), ("timestamptz '01/02/2024 10:00'", "2024-01-02 10:00:00+00"),
            ("'{01/02/2024}'::date[]", "{2024-01-02}")]


def reproduce(is_control):
    cases = [[("SET DateStyle = 'ISO, MDY'", "SET"),
              (f"PREPARE query (text) AS SELECT {literal}, $1::date", "PREPARE"),
              (f"SET DateStyle = 'ISO, {'MDY' if is_control else 'DMY'}'", "SET"),
              # A conversion at run time, and a new statement, follow the setting.
              *[("EXECUTE query ('03/04/2024')", [f"{expected}|{'2024-03-04' if is_control else '2024-04-03'}"])] * 2,
              ("SELECT date '01/02/2024'", ["2024-01-02" if is_control else "2024-02-01"]),
              ("DEALLOCATE query", "DEALLOCATE")] for literal, expected in LITERALS]
    return check_cases("SET TimeZone = 'UTC'", cases)


support.run_reproduction(reproduce)
