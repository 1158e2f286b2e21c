"""A modifying WITH query that only a later row reads takes effect before the first row, so the statement changes other rows than in PostgreSQL.

Severity: wrong
Trigger: plain use
Promise: Q1
Expected: one of the outcomes that the manual of PostgreSQL 15 allows (7.8.4): "the order in which
    the specified updates actually happen is unpredictable", and of two changes of a row, "only one
    of the modifications takes place".
"""

import sql_support
import support

SETUP = "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0), (2, 0)"


def reproduce(is_control):
    statement = f"""WITH credited AS (UPDATE accounts SET balance = 5 WHERE id > {int(is_control)} RETURNING id)
        DELETE FROM accounts WHERE id = 1 OR NOT EXISTS (TABLE credited)"""
    return sql_support.check_cases(SETUP, [[(statement, "DELETE 1", "DELETE 0"), ("TABLE accounts ORDER BY id", ["2|5"], ["1|5", "2|5"])]])


support.run_reproduction(reproduce)
