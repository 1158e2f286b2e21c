"""SELECT ... FOR UPDATE returns a row that a function in its select list has updated, where PostgreSQL omits it.

Severity: wrong
Trigger: rare use
Promise: Q1
Expected: no row, as in PostgreSQL 15, which locks a row after it has computed the select list.
Got: the row.
Cause: the row was locked before the select list was computed, and under a command that precedes the function's writes.
"""

import support
from sql_support import check_cases

SETUP = """CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    INSERT INTO accounts VALUES (1, 0);
    CREATE FUNCTION credit(account_id int) RETURNS int LANGUAGE plpgsql AS $$
    BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = account_id; RETURN account_id; END $$"""
# The function updates row 1 only.
PARTLY_UPDATED = [("SELECT id, credit(1) FROM accounts ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED", ["2|1"]),
                  ("SELECT id FROM accounts WHERE credit(1) > 0 ORDER BY id FOR SHARE", ["2", "3"]),
                  ("SELECT credit(id) FROM (SELECT id FROM accounts WHERE id = 1 FOR UPDATE) locked", ["1"])]


def reproduce(is_control):
    step = ("SELECT credit(id) FROM accounts", ["1"]) if is_control else ("SELECT credit(id) FROM accounts FOR UPDATE", [])
    return check_cases(SETUP, [[step], [("INSERT INTO accounts VALUES (2, 0), (3, 0)", "INSERT 0 2")], [] if is_control else PARTLY_UPDATED])


support.run_reproduction(reproduce)
