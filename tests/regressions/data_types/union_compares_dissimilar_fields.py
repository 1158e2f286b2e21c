"""UNION compares fields of different types, and can drop a row, where PostgreSQL gives 42804.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: 42804, as in PostgreSQL 15, if two rows are equal before such a field.
Got: (1) and (1.0) both remain, and (0) replaces (2000-01-01).
Cause: the values of a record have no types, and CombineOperands() checked the field types only for INTERSECT and EXCEPT.
Repeats: every run.
"""

import sql_support
import support


def reproduce(is_control):
    if is_control:
        return sql_support.check_cases("SELECT", [[("SELECT (1, 2.0) UNION SELECT (2, 2) ORDER BY 1", ["(1,2.0)", "(2,2)"])]])
    return sql_support.check_cases("SELECT", [[
        ("SELECT ROW(1) UNION SELECT ROW(1.0)", "ERROR 42804"), ("SELECT ROW(0) UNION SELECT ROW(date '2000-01-01')", "ERROR 42804")]])


support.run_reproduction(reproduce)
