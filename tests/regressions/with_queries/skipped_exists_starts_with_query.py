"""An EXISTS after a false conjunct starts its WITH query, between the rows of a DELETE that the first conjunct has partly read.

Severity: needless failure, or a lost row with ON CONFLICT DO NOTHING
Trigger: plain use
Promise: Q1, Q6
Expected: the DELETE finishes before the INSERT, as in PostgreSQL 15 and in 7fa759d.
Got: 23505. With DO NOTHING, the statement succeeds and the new row is missing.
Cause: CollectSubqueries() (src/sql/planner/modification_order.cc) counts each operand of AND as certain. Since 7b8bd6eb the
  first EXISTS deletes only one row, so the INSERT meets the others.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE TABLE rates (id int PRIMARY KEY, rate int);
INSERT INTO rates VALUES (1, 10), (2, 20), (3, 30);
"""
STATEMENT = """
WITH inserted AS (INSERT INTO rates VALUES (3, 99) {} RETURNING id), deleted AS (DELETE FROM rates RETURNING id)
SELECT 'first load' WHERE {}
"""


def reproduce(is_control):
    template = "CASE WHEN {} THEN {} END" if is_control else "{} AND {}"
    condition = template.format("NOT EXISTS (SELECT FROM deleted)", "EXISTS (SELECT FROM inserted)")
    return sql_support.check_cases(SETUP, [
        [("BEGIN", "BEGIN"), (STATEMENT.format(clause, condition), []), ("TABLE rates", ["3|99"]), ("ROLLBACK", "ROLLBACK")]
        for clause in ("", "ON CONFLICT DO NOTHING")
    ])


support.run_reproduction(reproduce)
