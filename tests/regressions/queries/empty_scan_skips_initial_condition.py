"""A subquery whose scan finds no row skips its conditions that use no column, so their WITH query runs after the statement.

Severity: a lost row with ON CONFLICT DO NOTHING, otherwise a needless failure (a regression since 7fa759d)
Trigger: plain use
Promise: Q1, Q6; docs/query-execution.md: "conditions that use no input column" precede FROM
Expected: the DELETE precedes the INSERT, as in PostgreSQL 15 and in 7fa759d.
Got: 23505. With DO NOTHING, the statement succeeds and the new row is missing.
Cause: ExtractStartupCondition() (src/sql/planner/modification_order.cc) combines both conjuncts into one subquery. EXPLAIN shows that
  subquery as a Lookup Left Join above the scan, so it runs only if the scan returns a row. 7fa759d has the same symptom with a single
  conjunct, if the enclosing subquery is a later argument of COALESCE or reads a WITH query that has FOR UPDATE.
Repeats: 3 of 3 runs; control (a single conjunct) 0 of 1; 7fa759d 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE rates (id int PRIMARY KEY, rate int);
CREATE TABLE overrides (id int PRIMARY KEY, rate int);
INSERT INTO rates VALUES (1, 10), (2, 20), (3, 30);
"""
STATEMENT = """
WITH deleted AS (DELETE FROM rates RETURNING id)
INSERT INTO rates VALUES (3, coalesce((SELECT rate FROM overrides WHERE {} (SELECT count(*) FROM deleted) > 0 AND id = 3), 99)) {}
"""


def reproduce(is_control):
    first_conjunct = "" if is_control else "current_date > '2000-01-01' AND"
    return sql_support.check_cases(SETUP, [
        [("BEGIN", "BEGIN"), (STATEMENT.format(first_conjunct, clause), "INSERT 0 1"), ("TABLE rates", ["3|99"]), ("ROLLBACK", "ROLLBACK")]
        for clause in ("ON CONFLICT DO NOTHING", "")
    ])


support.run_reproduction(reproduce)
