"""A UNION of records with dissimilar fields runs a subquery in a CASE branch that is not taken.

Severity: needless failure
Trigger: plain use
Promise: Q1
Expected: the rows that PostgreSQL 15 and 45c4b11 return.
Got: 22012 if the CASE is inside the record, as on 5a984fe. A CASE around the record failed from a4fc854e until its partial revert.
Cause: UnionFieldCheck (src/sql/binder/bind_common_table.cc) repeats the record's expression in its added columns, and the planner guards a
  subquery by its branch only if it has a single use.
Repeats: every run.
"""

import sql_support
import support

SUBQUERY = "(SELECT c.id / a.balance FROM copies c LIMIT 1)"


def reproduce(is_control):
    setup = f"""CREATE TABLE accounts (id, balance) AS VALUES (1, 0), (2, 5);
                CREATE TABLE copies AS SELECT 10 AS id, 5::{"int" if is_control else "numeric"} AS balance"""
    return sql_support.check_cases(setup, [[
        (f"SELECT {record} FROM accounts a UNION SELECT ROW(id, balance) FROM copies ORDER BY 1", expected)
        for record, expected in (
            (f"CASE WHEN balance <> 0 THEN ROW({SUBQUERY}, balance) END", ["(2,5)", "(10,5)", "NULL"]),
            (f"ROW(CASE WHEN balance <> 0 THEN {SUBQUERY} END, balance)", ["(2,5)", "(10,5)", "(,0)"]))]])


support.run_reproduction(reproduce)
