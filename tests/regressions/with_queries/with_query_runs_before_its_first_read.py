"""A modifying WITH query that only a later row reads takes effect before the first row, so the statement changes other rows than in PostgreSQL.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: the result of PostgreSQL 15, whose manual leaves the order of changes to one row in one statement unspecified.
Got: the DELETE removes no row. Of 3,780 random statements whose parts change the same rows, 391 differ.
Cause: PostgreSQL interleaves the rows of such a query with its reader's. OrderModifications() in src/sql/planner/modification_order.cc
    runs each query as a whole, and operators work on batches. Running queries at their first read made 131 statements agree and 19 differ.
Repeats: every run.
"""

import sql_support
import support

SETUP = "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0), (2, 0)"


def reproduce(is_control):
    statement = f"""WITH credited AS (UPDATE accounts SET balance = 5 WHERE id > {int(is_control)} RETURNING id)
        DELETE FROM accounts WHERE id = 1 OR NOT EXISTS (TABLE credited)"""
    return sql_support.check_cases(SETUP, [[(statement, "DELETE 1"), ("TABLE accounts", ["2|5"])]])


support.run_reproduction(reproduce)
