"""A set operation compares the record columns of subqueries despite different field types, and can drop a row.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: 42804, as in PostgreSQL 15.
Got: (0) equals (2000-01-01).
Cause: UnionFieldCheck and CombineOperands() (src/sql/binder/bind_common_table.cc) examine only row constructors and whole rows.
Repeats: every run.
"""

import sql_support
import support


def reproduce(is_control):
    field = "0" if is_control else "date '2000-01-01'"
    return sql_support.check_cases("SELECT", [[
        (f"SELECT r FROM (SELECT ROW(0) r) a {operation} SELECT r FROM (SELECT ROW({field}) r) b", rows if is_control else "ERROR 42804")
        for operation, rows in (("UNION", ["(0)"]), ("INTERSECT", ["(0)"]), ("EXCEPT", []))], [
        (f"WITH RECURSIVE t (r) AS (SELECT ROW(0) UNION SELECT ROW({field}) FROM t) SELECT count(*) FROM t", ["1"] if is_control else "ERROR 42804")]])


support.run_reproduction(reproduce)
