"""SELECT ... FOR UPDATE returns a row that a function in its select list has updated, where PostgreSQL omits it.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: Q1
Expected: no row, as in PostgreSQL 15, which locks a row after it has computed the select list.
Got: the row.
Cause: not diagnosed.
"""

import support
from sql_support import check_cases

SETUP = """CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    INSERT INTO accounts VALUES (1, 0);
    CREATE FUNCTION credit(account_id int) RETURNS int LANGUAGE plpgsql AS $$
    BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = account_id; RETURN account_id; END $$"""


def reproduce(is_control):
    step = ("SELECT credit(id) FROM accounts", ["1"]) if is_control else ("SELECT credit(id) FROM accounts FOR UPDATE", [])
    return check_cases(SETUP, [[step]])


support.run_reproduction(reproduce)
