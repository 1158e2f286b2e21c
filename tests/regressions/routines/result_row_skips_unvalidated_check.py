"""A function returns a computed field that violates a NOT VALID check of its domain, if its query uses any domain or function.

Severity: wrong
Trigger: rare use
Promise: docs/functions.md: functions and domains work as in PostgreSQL.
Expected: 23514, as in PostgreSQL 15. Only a value that has the domain already is not checked.
Got: the invalid value.
Cause: CheckFieldDomains() knew only whether the whole query uses a domain, and not which domain each column has.
Control: the check is not added.
"""

import support
from sql_support import check_cases

SETUP = """
CREATE DOMAIN amount AS int NOT NULL;
CREATE TABLE payments (id int PRIMARY KEY, amount amount);
INSERT INTO payments VALUES (1, -5);
CREATE FUNCTION negate(value int) RETURNS int LANGUAGE sql AS 'SELECT -value';
CREATE FUNCTION list_payments() RETURNS SETOF payments LANGUAGE sql AS 'TABLE payments';
"""
COMPUTING_QUERIES = ["SELECT 1, fee - 10", "SELECT id, amount + 0 FROM payments", "SELECT id, negate(5) FROM payments",
                     "SELECT * FROM (SELECT id, amount + 0 FROM payments) computed", "SELECT ROW(1, -5)"]
COPYING_QUERIES = ["TABLE payments", "SELECT * FROM list_payments()", "SELECT payments FROM payments",
                   "SELECT negate(-1), amount FROM (TABLE payments UNION TABLE payments) copied"]


def reproduce(is_control):
    cases = [[(f"CREATE OR REPLACE FUNCTION get_payment(fee amount) RETURNS payments LANGUAGE sql AS '{query}'; SELECT * FROM get_payment(5)",
               "ERROR 23514" if query in COMPUTING_QUERIES and not is_control else ["1|-5"])] for query in COMPUTING_QUERIES + COPYING_QUERIES]
    return check_cases(SETUP + ("" if is_control else "ALTER DOMAIN amount ADD CHECK (VALUE > 0) NOT VALID"), cases)


support.run_reproduction(reproduce)
