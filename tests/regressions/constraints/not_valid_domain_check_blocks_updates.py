"""A row that violates a NOT VALID check of a domain cannot be updated in any other column.

Severity: promise
Trigger: plain use. A restore also makes a domain's check NOT VALID if rows violate it.
Promise: Q1, D17
Expected: As in PostgreSQL, a check applies only to a value that is converted to the domain. So an
    UPDATE of another column, a rewrite of the table, CREATE TABLE AS and the validation of another
    check succeed.
Got: 23514 from each. 45c4b11 refused NOT VALID on a domain with 0A000.
Cause: ApplyDomains() in src/sql/ddl/domains.cc puts all checks into `domain_checks`, which
    src/sql/executor/stored_table.cc evaluates for all columns of every written row, and
    src/sql/ddl/row_work.cc in every validation.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import sql_support
import support

SETUP = """
CREATE DOMAIN email AS text;
CREATE TABLE accounts (id int PRIMARY KEY, address email, balance int);
INSERT INTO accounts VALUES (1, '{address}', 0);
ALTER DOMAIN email ADD CHECK (VALUE LIKE '%@%') NOT VALID;
"""


def reproduce(is_control):
    return sql_support.check_cases(SETUP.format(address="a@b" if is_control else "unknown"), [
        [("UPDATE accounts SET balance = balance + 1", "UPDATE 1")],
        [("CREATE TABLE archive AS SELECT * FROM accounts", "SELECT 1")],
        [("ALTER TABLE accounts ALTER balance TYPE numeric", "ALTER TABLE")],
        [("ALTER DOMAIN email ADD CHECK (length(VALUE) < 100)", "ALTER DOMAIN")],
    ])


support.run_reproduction(reproduce)
