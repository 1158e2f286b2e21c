"""A modifying WITH query that RETURNING or a conditional select list reads runs too late, so its changes are lost.

Severity: wrong (a regression of 3d1f676; PostgreSQL's manual leaves this order unspecified)
Trigger: plain use
Promise: Q1, Q6; docs/query-execution.md: the select list precedes the locking clause.
Expected: as with PostgreSQL 15 and 0dd6aaf, account 9 is deleted, and FOR UPDATE omits the deleted row.
Got: the DELETE has no effect although RETURNING reads it for the first row, and FOR UPDATE returns the deleted row.
Cause: src/sql/planner/modification_order.cc makes both reads Demand::kUnknown. RETURNING is computed after a whole batch
    is written, and the select list after the locks, whereas PostgreSQL computes it after one row, and before the lock.
Repeats: 3 of 3 runs; control 0 of 1.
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
             SELECT CASE WHEN id > 2 THEN {ROW_COUNT} END FROM accounts WHERE id = 3 AND {condition} FOR UPDATE""", []),
    ]])


support.run_reproduction(reproduce)
