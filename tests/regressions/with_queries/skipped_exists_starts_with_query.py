"""An EXISTS after a false conjunct starts its WITH query, between the rows of a DELETE that the first conjunct has partly read.

Severity: needless failure, or a lost row with ON CONFLICT DO NOTHING
Trigger: plain use
Promise: Q1, Q6
Expected: one of the outcomes that the manual of PostgreSQL 15 allows (7.8.4): "the order in which
    the specified updates actually happen is unpredictable".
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
        [("BEGIN", "BEGIN"), (STATEMENT.format(clause, condition), []), ("TABLE rates", *results), ("ROLLBACK", "ROLLBACK")]
        for clause, *results in (("", ["3|99"]), ("ON CONFLICT DO NOTHING", ["3|99"], []))
    ])


support.run_reproduction(reproduce)
