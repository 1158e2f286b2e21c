"""A locking query returns the old values of a row that its own function has changed, if the call is in a WITH query or an uncorrelated IN subquery.

Severity: wrong
Trigger: rare use
Promise: Q1
Expected: as in PostgreSQL, and as for `id = (SELECT f())` or a call in FROM, the result omits the changed row.
Got: the changed row, with its old values.
Cause: LocksAfterCalls() searches only the nodes below the locking clause. VolatileCallFinder matches a subquery's result column, but not a scan of a WITH query,
  which is also the plan of an uncorrelated IN subquery with a volatile call.
"""

import support
from sql_support import check_cases

SETUP = """CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100), (2, 100);
    CREATE FUNCTION charge_fee(account_id int) RETURNS int LANGUAGE plpgsql AS
        'BEGIN UPDATE accounts SET balance = balance - 10 WHERE id = account_id; RETURN account_id; END'"""
QUERIES = ["WITH charged AS (SELECT charge_fee(1) AS id) SELECT balance FROM charged JOIN accounts USING (id) FOR UPDATE OF accounts",
           "SELECT balance FROM accounts WHERE id IN (SELECT charge_fee(2)) FOR UPDATE"]
CONTROL_QUERIES = ["SELECT balance FROM charge_fee(1) AS charged (id) JOIN accounts USING (id) FOR UPDATE OF accounts",
                   "SELECT balance FROM accounts WHERE id = (SELECT charge_fee(2)) FOR UPDATE"]


def reproduce(is_control):
    return check_cases(SETUP, [[(query, [])] for query in (CONTROL_QUERIES if is_control else QUERIES)])


support.run_reproduction(reproduce)
