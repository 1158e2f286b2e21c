"""A modifying WITH query that RETURNING or a conditional select list reads runs too late, so its changes are lost.

Severity: wrong (a regression of 3d1f676; PostgreSQL's manual leaves this order unspecified)
Trigger: plain use
Promise: Q1, Q6; docs/query-execution.md: the select list precedes the locking clause.
Expected: one of the outcomes that the manual of PostgreSQL 15 allows (7.8.4): "the order in which
    the specified updates actually happen is unpredictable". The sub-statements "cannot 'see' one
    another's effects", although the locking clause of PostgreSQL does.
"""

import sql_support
import support

SETUP = "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts SELECT generate_series(1, 9), 0"
ROW_COUNT = "(SELECT count(*) FROM closed)"


def reproduce(is_control):
    condition = f"{ROW_COUNT} >= 0" if is_control else "true"
    return sql_support.check_cases(SETUP, [[
        (f"""WITH closed AS (DELETE FROM accounts WHERE id = 9 RETURNING id)
             UPDATE accounts SET balance = balance + 1 WHERE {condition} RETURNING {ROW_COUNT}""", ["1"] * 8),
        ("SELECT id FROM accounts WHERE id = 9", []),
        (f"""WITH closed AS (DELETE FROM accounts WHERE id = 3 RETURNING id)
             SELECT CASE WHEN id > 2 THEN {ROW_COUNT} END FROM accounts WHERE id = 3 AND {condition} FOR UPDATE""", [], ["1"]),
    ]])


support.run_reproduction(reproduce)
